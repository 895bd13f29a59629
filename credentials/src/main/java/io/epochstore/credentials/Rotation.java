package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import io.epochstore.net.security.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/**
 * Replaces and revokes the secrets of a {@link CredentialsDirectory}. A shared secret changes in steps, each of which works
 * beside the one before it: the new one is accepted, then used, and then the old one is refused. The operator copies the
 * machines' directories after each step. A step that was interrupted can be repeated.
 */
public final class Rotation {
    private final CredentialsDirectory directory;
    private final CertificateAuthority authority;
    private final SharedFiles sharedFiles;

    /** Holds the gossip key that is accepted, but does not sign yet. Empty if a revoked machine had that key. */
    private final Path nextGossipKeyFile;

    public Rotation(CredentialsDirectory directory) {
        this.directory = directory;
        authority = directory.authority;
        sharedFiles = directory.sharedFiles;
        nextGossipKeyFile = directory.getPath().resolve("datagram-next.key");
        sharedFiles.checkTokens();
    }

    /** Makes a new token the newest of {@code role}. The older ones stay valid until {@link #revokeOldTokens}. */
    public void addToken(Role role) {
        try (var _ = directory.lockDirectory()) {
            directory.addToken(role);
            directory.updateMachineDirectories();
        }
    }

    public void revokeOldTokens(Role role) {
        try (var _ = directory.lockDirectory()) {
            sharedFiles.replaceTokens(role, directory.readToken(role));
            directory.updateMachineDirectories();
        }
    }

    public void addGossipKey() {
        try (var _ = directory.lockDirectory()) {
            List<String> keys = sharedFiles.listGossipKeys();
            if (!hasNextGossipKey()) {
                SharedFiles.writeLines(nextGossipKeyFile, Stream.of(CredentialsDirectory.generateSecret()));
            }
            sharedFiles.writeGossipKeys(Stream.concat(keys.stream(), SharedFiles.readLines(nextGossipKeyFile)));
            directory.updateMachineDirectories();
        }
    }

    public void activateGossipKey() {
        try (var _ = directory.lockDirectory()) {
            List<String> keys = sharedFiles.listGossipKeys();
            requireStep(keys.size() > 1, "there is no new gossip key", "rotate");
            requireStep(
                    hasNextGossipKey() || !Files.exists(nextGossipKeyFile),
                    "a revoked machine has the new gossip key",
                    "rotate");
            sharedFiles.writeGossipKeys(Stream.concat(SharedFiles.readLines(nextGossipKeyFile), keys.stream()));
            directory.updateMachineDirectories();
            PrivateFiles.deleteTree(nextGossipKeyFile);
        }
    }

    public void revokeOldGossipKeys() {
        try (var _ = directory.lockDirectory()) {
            requireStep(!Files.exists(nextGossipKeyFile), "the new gossip key is not in use", "activate");
            sharedFiles.writeGossipKeys(sharedFiles.listGossipKeys().stream().limit(1));
            directory.updateMachineDirectories();
        }
    }

    public void addAuthority() {
        try (var _ = directory.lockDirectory()) {
            if (!authority.hasInactiveSuccessor()) {
                authority.addSuccessor();
            }
            directory.updateMachineDirectories();
        }
    }

    /** Has the new CA sign from now on, beginning with a certificate for every machine. */
    public void activateAuthority(Duration validity) {
        try (var _ = directory.lockDirectory()) {
            requireStep(authority.listCertificates().size() > 1, "there is no new CA", "rotate");
            if (authority.hasInactiveSuccessor()) {
                authority.activateSuccessor();
            }
            listMachinesOfOldAuthorities().forEach(machine -> renewCertificate(machine, validity));
        }
    }

    public void revokeOldAuthorities() {
        try (var _ = directory.lockDirectory()) {
            requireStep(
                    !authority.hasInactiveSuccessor()
                            && listMachinesOfOldAuthorities().isEmpty(),
                    "machines have certificates of the old CA",
                    "activate");
            authority.removePredecessors();
            directory.updateMachineDirectories();
        }
    }

    /** Gives the named machines, or all if there are no names, new keys and certificates. Their old ones stay valid. */
    public void renewCertificates(List<String> names, Duration validity) {
        try (var _ = directory.lockDirectory()) {
            (names.isEmpty() ? directory.listMachines() : getMachines(names))
                    .forEach(machine -> renewCertificate(machine, validity));
        }
    }

    /** Revokes every certificate that the machines have had, and deletes their directories. */
    public void revokeMachines(List<String> names) {
        try (var _ = directory.lockDirectory()) {
            List<Machine> machines = getMachines(names);
            if (hasNextGossipKey()) {
                SharedFiles.writeLines(nextGossipKeyFile, Stream.empty());
            }
            sharedFiles.addRevocations(machines);
            directory.updateMachineDirectories();
            names.forEach(name -> PrivateFiles.deleteTree(directory.getMachineDirectory(name)));
        }
    }

    private boolean hasNextGossipKey() {
        return SharedFiles.readLines(nextGossipKeyFile).findAny().isPresent();
    }

    private void renewCertificate(Machine machine, Duration validity) {
        authority.issueCertificate(
                machine.identity(), machine.hosts(), validity, directory.getMachineDirectory(machine.name()));
    }

    private List<Machine> listMachinesOfOldAuthorities() {
        X500Principal signer = authority.getSigningCertificate().getSubjectX500Principal();
        return directory.listMachines().stream()
                .filter(machine ->
                        !machine.certificate().getIssuerX500Principal().equals(signer))
                .toList();
    }

    private List<Machine> getMachines(List<String> names) {
        return names.stream()
                .map(name -> directory
                        .findMachine(name)
                        .orElseThrow(() -> new IllegalArgumentException(
                                "the machine '%s' is unknown or revoked; see `epochstore credentials list`"
                                        .formatted(name))))
                .toList();
    }

    private static void requireStep(boolean isDone, String cause, String command) {
        if (!isDone) {
            throw new ToolException(
                    "%s; run `epochstore credentials %s` and update the machines first".formatted(cause, command));
        }
    }
}
