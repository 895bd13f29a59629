package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x509.GeneralNames;

/**
 * All of a cluster's secrets, as the operator keeps them. Every file has mode 0600.
 *
 * <pre>
 * ca.pem, ca-key.pem   the CA; clients need the first, and only {@link #issueServerDirectory} the second
 * ROLE.token           the newest token of each role, for clients
 * server/              what a storage node or ledger member loads, as {@link Credentials} defines it
 * </pre>
 */
public final class CredentialsDirectory {
    /** The roles that a token can have. */
    public static final List<Role> TOKEN_ROLES = List.of(Role.READ, Role.WRITE, Role.ADMIN_READ, Role.ADMIN);

    private static final String CA_KEY_FILE = "ca-key.pem";
    private static final int SECRET_BYTE_COUNT = 32;

    private final Path path;

    public CredentialsDirectory(Path path) {
        this.path = path;
    }

    public Path getPath() {
        return path;
    }

    public Path getCaFile() {
        return path.resolve(Credentials.CA_FILE);
    }

    public Path getServerDirectory() {
        return path.resolve("server");
    }

    /** Returns the list of all valid tokens, which the servers reload while they run. */
    public Path getServerTokenFile() {
        return getServerDirectory().resolve(Credentials.TOKEN_FILE);
    }

    public Path getTokenFile(Role role) {
        return path.resolve(role.getKey() + ".token");
    }

    public String readToken(Role role) {
        return PrivateFiles.readText(getTokenFile(role)).strip();
    }

    /** Creates one token for each role. Never overwrites existing credentials. */
    public void createTokens() {
        checkAbsent(getServerTokenFile());
        StringBuilder lines = new StringBuilder();
        for (Role role : TOKEN_ROLES) {
            String token = generateSecret();
            PrivateFiles.replaceFile(getTokenFile(role), token + "\n");
            lines.append(formatTokenLine(role, token));
        }
        PrivateFiles.replaceFile(getServerTokenFile(), lines.toString());
    }

    /** Creates the CA, the gossip key, and a certificate for {@code hosts}. Never overwrites existing credentials. */
    public void createCertificates(List<String> hosts) {
        GeneralNames hostNames = CertificateAuthority.parseHosts(hosts);
        checkAbsent(getCaFile());
        checkAbsent(path.resolve(CA_KEY_FILE));
        CertificateAuthority.createAuthority(getCaFile(), path.resolve(CA_KEY_FILE));
        PrivateFiles.replaceFile(getServerDirectory().resolve(Credentials.DATAGRAM_KEY_FILE), generateSecret() + "\n");
        writeCertificate(hostNames, getServerDirectory());
    }

    /** Writes another server directory, with its own key and a certificate for {@code hosts}. */
    public void issueServerDirectory(List<String> hosts, Path outputDirectory) {
        checkAbsent(outputDirectory.resolve(Credentials.PRIVATE_KEY_FILE));
        writeCertificate(CertificateAuthority.parseHosts(hosts), outputDirectory);
        for (String name : List.of(Credentials.DATAGRAM_KEY_FILE, Credentials.TOKEN_FILE)) {
            PrivateFiles.replaceFile(
                    outputDirectory.resolve(name),
                    PrivateFiles.readText(getServerDirectory().resolve(name)));
        }
    }

    /** Makes a new token the newest of {@code role}. The older ones stay valid until {@link #revokeOldTokens}. */
    public void rotateToken(Role role) {
        String token = generateSecret();
        String lines = PrivateFiles.readText(getServerTokenFile()).stripTrailing() + "\n";
        PrivateFiles.replaceFile(getServerTokenFile(), lines + formatTokenLine(role, token));
        PrivateFiles.replaceFile(getTokenFile(role), token + "\n");
    }

    /** Removes every token of {@code role} but the newest. */
    public void revokeOldTokens(Role role) {
        String otherLines = PrivateFiles.readText(getServerTokenFile())
                .lines()
                .filter(line -> !line.strip().split("\\s", 2)[0].equalsIgnoreCase(role.getKey()))
                .map(line -> line + "\n")
                .collect(Collectors.joining());
        PrivateFiles.replaceFile(getServerTokenFile(), otherLines + formatTokenLine(role, readToken(role)));
    }

    private void writeCertificate(GeneralNames hosts, Path serverDirectory) {
        CertificateAuthority.issueCertificate(
                getCaFile(),
                path.resolve(CA_KEY_FILE),
                hosts,
                serverDirectory.resolve(Credentials.CERTIFICATE_FILE),
                serverDirectory.resolve(Credentials.PRIVATE_KEY_FILE));
        PrivateFiles.replaceFile(serverDirectory.resolve(Credentials.CA_FILE), PrivateFiles.readText(getCaFile()));
    }

    private static void checkAbsent(Path file) {
        if (Files.exists(file)) {
            throw new ToolException("%s exists, and credentials are never overwritten".formatted(file));
        }
    }

    private static String formatTokenLine(Role role, String token) {
        return role.getKey() + " " + token + "\n";
    }

    private static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTE_COUNT];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
