package io.epochstore.net.security;

import io.epochstore.core.process.MachineIdentity;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A cluster's CA, with the tokens {@code reader}, {@code writer}, {@code observer} and {@code operator}. */
public final class TestAuthority implements AutoCloseable {
    private final Path directory;
    private final X509Bundle authority;
    private final String gossipKey =
            UUID.randomUUID().toString().replace("-", "").repeat(2);
    private final List<Credentials> loadedCredentials = new ArrayList<>();

    public TestAuthority(Path directory) throws Exception {
        this.directory = Files.createDirectories(directory);
        // Every CA has the same subject, so that a foreign peer does present its certificate.
        authority = new CertificateBuilder()
                .subject("CN=ca")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(getCaFile(), authority.getRootCertificatePEM());
    }

    public Path getCaFile() {
        return directory.resolve(Credentials.CA_FILE);
    }

    public Path getFile(String processName, String fileName) {
        return directory.resolve(processName).resolve(fileName);
    }

    public static UUID getMachineId(String processName) {
        return UUID.nameUUIDFromBytes(processName.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes and loads the directory of a process, which is a ledger member if its name starts with "ledger". */
    public Credentials issueCredentials(String processName) throws Exception {
        writeDirectory(processName);
        return loadCredentials(processName);
    }

    public Credentials loadCredentials(String processName) throws Exception {
        loadedCredentials.add(Credentials.load(directory.resolve(processName), processName, isMember(processName)));
        return loadedCredentials.getLast();
    }

    /** Writes a new key and certificate, and the other files as an editor might save them. */
    public void writeDirectory(String name) throws Exception {
        CertificateBuilder builder = new CertificateBuilder().subject("CN=server");
        for (String uri : new MachineIdentity(getMachineId(name), isMember(name), List.of(name)).formatUris()) {
            builder.addSanUriName(uri);
        }
        X509Bundle leaf = builder.buildIssuedBy(authority);
        Files.createDirectories(directory.resolve(name));
        Files.writeString(getFile(name, Credentials.CA_FILE), "\uFEFF" + authority.getRootCertificatePEM());
        Files.writeString(getFile(name, Credentials.CERTIFICATE_FILE), leaf.getCertificatePathPEM());
        Files.writeString(getFile(name, Credentials.PRIVATE_KEY_FILE), leaf.getPrivateKeyPEM());
        Files.writeString(getFile(name, Credentials.DATAGRAM_KEY_FILE), gossipKey + "\r\n");
        Files.writeString(getFile(name, Credentials.REVOCATION_FILE), "");
        Files.writeString(
                getFile(name, Credentials.TOKEN_FILE),
                "\uFEFFread %s\r\n\r\n# comment\r\nWRITE %s\r\n admin-read %s \r\nadmin %s"
                        .formatted(
                                TokenAuthorizer.formatHash("reader"), TokenAuthorizer.formatHash("writer"),
                                TokenAuthorizer.formatHash("observer"), TokenAuthorizer.formatHash("operator")));
    }

    @Override
    public void close() {
        loadedCredentials.forEach(Credentials::close);
    }

    private static boolean isMember(String processName) {
        return processName.startsWith("ledger");
    }
}
