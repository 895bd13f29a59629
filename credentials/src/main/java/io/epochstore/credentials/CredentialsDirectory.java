package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.common.Tokens;
import io.epochstore.common.ToolException;
import io.epochstore.core.process.MachineIdentity;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * All of a cluster's secrets, as the operator keeps them. Every file has mode 0600.
 *
 * <pre>
 * ca.pem, ca-key.pem   the CA; clients need the first, and only this class the second
 * ROLE.token           the newest token of each role, for clients
 * tokens/NAME.token    each named write token, for its clients
 * .lock                see {@link DirectoryLock}
 * hosts                the hosts that the certificates of all storage machines share
 * server/              the originals of the files that are equal on all machines
 * machines/NAME/       what one machine loads, as {@link Credentials} defines it; every change updates them all
 * </pre>
 */
public final class CredentialsDirectory {
    /** The roles that a token can have. */
    public static final List<Role> TOKEN_ROLES = List.of(Role.READ, Role.WRITE, Role.ADMIN_READ, Role.ADMIN);

    public static final Duration DEFAULT_VALIDITY = CertificateAuthority.VALIDITY;

    private static final int SECRET_BYTE_COUNT = 32;
    private static final Pattern MACHINE_NAME = Pattern.compile("[^./*\\p{Cntrl}][^/*\\p{Cntrl}]*");
    private static final Pattern NAME_PATTERN = Pattern.compile("[^*]+\\*?");

    private final Path path;
    final CertificateAuthority authority;
    final SharedFiles sharedFiles;

    public CredentialsDirectory(Path path) {
        this.path = path;
        authority = new CertificateAuthority(path);
        sharedFiles = new SharedFiles(path.resolve("server"));
    }

    public Path getPath() {
        return path;
    }

    public Path getCaFile() {
        return path.resolve(Credentials.CA_FILE);
    }

    public Path getMachinesDirectory() {
        return path.resolve("machines");
    }

    public Path getMachineDirectory(String name) {
        if (!MACHINE_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "invalid machine '%s', expected the host of one storage machine or the name of a ledger member"
                            .formatted(name));
        }
        return getMachinesDirectory().resolve(name);
    }

    public Path getTokenFile(Role role) {
        return path.resolve(role.getKey() + ".token");
    }

    public String readToken(Role role) {
        return Tokens.readFile(getTokenFile(role));
    }

    /** Every change takes this lock. A caller takes it too if it reads or copies files after a change. */
    public DirectoryLock lockDirectory() {
        return DirectoryLock.acquireLock(path);
    }

    private DirectoryLock createAndLockDirectory() {
        try {
            Files.createDirectories(path);
        } catch (IOException e) {
            throw new ToolException("cannot create " + path, e);
        }
        return lockDirectory();
    }

    /** Creates one token for each role. Never overwrites existing credentials. */
    public void createTokens() {
        try (var _ = createAndLockDirectory()) {
            checkAbsent(Files.exists(sharedFiles.tokenFile));
            for (Role role : TOKEN_ROLES) {
                addToken(role);
            }
        }
    }

    /**
     * Creates the CA and the gossip key. Never overwrites existing credentials.
     *
     * @param sharedHosts the hosts under which HTTPS clients reach any storage machine
     */
    public void createAuthority(List<String> sharedHosts) {
        try (var _ = createAndLockDirectory()) {
            checkAbsent(authority.exists());
            addSharedHosts(sharedHosts);
            authority.createFirstAuthority();
            sharedFiles.writeGossipKeys(Stream.of(generateSecret()));
            sharedFiles.addRevocations(List.of());
        }
    }

    /**
     * Converts a directory of release 0.1.0. The CA, the tokens and the gossip key stay valid. The shared certificate loses
     * its key, and remains only for {@link #listVersion1Hosts}. Idempotent.
     */
    public void convertFromVersion1() {
        try (var _ = lockDirectory()) {
            if (!Files.exists(sharedFiles.tokenFile)) {
                throw new ToolException(
                        "%s is missing; expected the directory that `credentials create` wrote, not a machine's copy"
                                .formatted(sharedFiles.tokenFile));
            }
            sharedFiles.addRevocations(List.of());
            sharedFiles.hashPlainTokens();
            sharedFiles.checkTokens();
            Stream.of(Credentials.PRIVATE_KEY_FILE, Credentials.CA_FILE)
                    .map(sharedFiles.tokenFile::resolveSibling)
                    .forEach(PrivateFiles::deleteTree);
        }
    }

    /** Returns the hosts of the certificate that all machines shared in release 0.1.0, if there was one. */
    public List<String> listVersion1Hosts() {
        Path file = sharedFiles.tokenFile.resolveSibling(Credentials.CERTIFICATE_FILE);
        return Files.exists(file) ? HostNames.listHosts(readCertificate(file)) : List.of();
    }

    /**
     * Adds {@code hosts} to the certificate of every present and future storage machine.
     *
     * @throws IllegalArgumentException before any change, if one of them covers the host of a ledger member
     */
    public void shareHosts(List<String> hosts) {
        try (var _ = lockDirectory()) {
            List<Machine> machines = listMachines();
            new ImpersonationCheck(machines, hosts).checkSharedHosts();
            addSharedHosts(hosts);
            for (Machine machine : machines) {
                if (!machine.identity().isMember() && !machine.hosts().containsAll(hosts)) {
                    issueCertificate(
                            machine.name(),
                            false,
                            machine.identity().namePatterns(),
                            machine.hosts(),
                            DEFAULT_VALIDITY);
                }
            }
        }
    }

    /** Returns the trusted CAs, oldest first. */
    public List<X509Certificate> listAuthorities() {
        return authority.listCertificates();
    }

    /** Returns the machines that are not revoked, by name. */
    public List<Machine> listMachines() {
        sharedFiles.checkTokens();
        if (Files.notExists(getMachinesDirectory())) {
            return List.of();
        }
        try (Stream<Path> directories = Files.list(getMachinesDirectory())) {
            return directories
                    .sorted()
                    .flatMap(directory -> readMachine(directory).stream())
                    .toList();
        } catch (IOException e) {
            throw new ToolException("cannot list " + getMachinesDirectory(), e);
        }
    }

    public Optional<Machine> findMachine(String name) {
        return readMachine(getMachineDirectory(name));
    }

    /**
     * Writes the directory of a machine, and returns it. A machine that has one gets a new key and certificate.
     *
     * @param namePatterns the processes that it may run; see {@link MachineIdentity}
     * @throws IllegalArgumentException if it could then act as a process of another machine
     */
    public Path issueCertificate(
            String name, boolean isMember, List<String> namePatterns, List<String> hosts, Duration validity) {
        try (var _ = lockDirectory()) {
            if (namePatterns.isEmpty() || !namePatterns.stream().allMatch(NAME_PATTERN.asMatchPredicate())) {
                throw new IllegalArgumentException(
                        "invalid process names %s, expected NAME or PREFIX* for each".formatted(namePatterns));
            }
            Path directory = getMachineDirectory(name);
            Optional<MachineIdentity> oldIdentity = findMachine(name).map(Machine::identity);
            if (oldIdentity.isPresent() && oldIdentity.get().isMember() != isMember) {
                throw new IllegalArgumentException("%s is for %s already"
                        .formatted(directory, oldIdentity.get().describeProcesses()));
            }
            var identity = new MachineIdentity(
                    oldIdentity.map(MachineIdentity::machineId).orElseGet(UUID::randomUUID), isMember, namePatterns);
            List<String> sharedHosts =
                    SharedFiles.readLines(getSharedHostsFile()).toList();
            List<Machine> others = listMachines().stream()
                    .filter(other -> !other.name().equals(name))
                    .toList();
            new ImpersonationCheck(others, sharedHosts).checkMachine(identity, hosts);
            List<String> allHosts = isMember
                    ? hosts
                    : Stream.concat(hosts.stream(), sharedHosts.stream())
                            .distinct()
                            .toList();
            // The certificate is written last, since it marks the directory as complete.
            hosts.forEach(HostNames::parseHost);
            copySharedFiles(directory);
            authority.issueCertificate(identity, allHosts, validity, directory);
            return directory;
        }
    }

    /** Makes a new token the newest of {@code role}. */
    void addToken(Role role) {
        String token = generateSecret();
        sharedFiles.addToken(role, token);
        PrivateFiles.replaceFile(getTokenFile(role), token + "\n");
    }

    void updateMachineDirectories() {
        listMachines().forEach(machine -> copySharedFiles(getMachineDirectory(machine.name())));
    }

    static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTE_COUNT];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private void copySharedFiles(Path machineDirectory) {
        Stream.concat(Stream.of(getCaFile()), sharedFiles.listFiles().stream())
                .forEach(file -> PrivateFiles.copyIfChanged(file, machineDirectory.resolve(file.getFileName())));
    }

    private Path getSharedHostsFile() {
        return path.resolve("hosts");
    }

    private void addSharedHosts(List<String> hosts) {
        hosts.forEach(HostNames::parseHost);
        Path file = getSharedHostsFile();
        SharedFiles.writeLines(
                file, Stream.concat(SharedFiles.readLines(file), hosts.stream()).distinct());
    }

    private void checkAbsent(boolean hasCredentials) {
        if (hasCredentials) {
            throw new ToolException("%s has credentials, which are never overwritten".formatted(path));
        }
    }

    private static X509Certificate readCertificate(Path file) {
        return CertificateAuthority.readFile(file).parseCertificates().getFirst();
    }

    private static Optional<Machine> readMachine(Path directory) {
        Path file = directory.resolve(Credentials.CERTIFICATE_FILE);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        X509Certificate certificate = readCertificate(file);
        MachineIdentity identity = MachineIdentity.findIdentity(certificate);
        if (identity == null) {
            throw new ToolException("%s names no storage node or ledger member".formatted(file));
        }
        return Optional.of(new Machine(
                directory.getFileName().toString(), identity, HostNames.listHosts(certificate), certificate));
    }
}
