package io.epochstore.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.settings.Settings;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.ledger.process.LedgerConfig;
import io.epochstore.ledger.process.LedgerProcess;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.net.security.CredentialFile;
import io.epochstore.net.security.Credentials;
import io.epochstore.node.membership.StopCause;
import io.epochstore.node.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Whether a service manager restarts a process that could not start. */
class StartFailureTest {
    @TempDir
    Path directory;

    @TempDir
    Path tokenDirectory;

    @Test
    void treatsADirectoryWithOtherFilesAsPermanent() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("store")).resolve("notes.txt"), "");
        NodeSettings settings = parseSettings(new NodeSettings(), "127.0.0.1", "--rack=rack-1");

        assertFailure(() -> NodeProcess.start(settings.toConfig(), 1), StopCause.Kind.PERMANENT_FAILURE, "notes.txt");
        assertFailure(() -> startMember("127.0.0.1"), StopCause.Kind.PERMANENT_FAILURE, "is not empty");
    }

    @Test
    void treatsADirectoryOfAnotherClusterAsPermanent() throws IOException {
        LedgerProcess.formatDirectory(createMemberConfig("127.0.0.1"), 8, Settings.DEFAULTS);

        assertFailure(() -> startMember("127.0.0.1"), StopCause.Kind.PERMANENT_FAILURE, "belongs to clusterId");
    }

    /** An empty label makes the lookup fail without a query. */
    @Test
    void treatsAFailedLookupAsTransient() {
        assertFailure(() -> startMember("ledger..invalid"), StopCause.Kind.FAILURE, "cannot resolve");
    }

    /** A clock may be behind after a boot, but is seldom ahead. */
    @ParameterizedTest
    @CsvSource({"1, FAILURE", "-2, PERMANENT_FAILURE"})
    void treatsACertificateAsTransientOnlyBeforeItsValidity(int startDayOffset, StopCause.Kind expectedKind)
            throws Exception {
        var secrets = new CredentialsDirectory(tokenDirectory);
        secrets.createTokens();
        secrets.createAuthority(List.of());
        Path machineDirectory = secrets.issueCertificate(
                "first", false, List.of("first"), List.of("127.0.0.1"), CredentialsDirectory.DEFAULT_VALIDITY);
        reissueForOneDay(
                machineDirectory.resolve(Credentials.CERTIFICATE_FILE),
                Instant.now().plus(Duration.ofDays(startDayOffset)));
        NodeSettings settings = parseSettings(new NodeSettings(), "127.0.0.1", "--credentials=" + machineDirectory);

        assertFailure(() -> settings.loadCredentials(false), expectedKind, "is valid only from");
    }

    private void reissueForOneDay(Path certificateFile, Instant startTime) throws Exception {
        var original = new X509CertificateHolder(CredentialFile.readFile(certificateFile)
                .parseCertificates()
                .getFirst()
                .getEncoded());
        var builder = new X509v3CertificateBuilder(
                original.getIssuer(),
                original.getSerialNumber(),
                Date.from(startTime),
                Date.from(startTime.plus(Duration.ofDays(1))),
                original.getSubject(),
                original.getSubjectPublicKeyInfo());
        builder.addExtension(original.getExtension(Extension.subjectAlternativeName));
        PrivateKey key =
                CredentialFile.readFile(tokenDirectory.resolve("ca-key.pem")).parsePrivateKey("EC");
        try (var writer = new JcaPEMWriter(Files.newBufferedWriter(certificateFile))) {
            writer.writeObject(
                    builder.build(new JcaContentSignerBuilder(CredentialFile.SIGNATURE_ALGORITHM).build(key)));
        }
    }

    private LedgerProcess startMember(String listenHost) throws IOException {
        return LedgerProcess.start(createMemberConfig(listenHost));
    }

    private LedgerConfig createMemberConfig(String listenHost) throws IOException {
        Path tokenFile = Files.writeString(tokenDirectory.resolve("admin.token"), "test-token-0123456789abcdef");
        return parseSettings(new LedgerSettings(), listenHost, "--admin-token-file=" + tokenFile)
                .toConfig();
    }

    private <T> T parseSettings(T settings, String listenHost, String extraOption) {
        new CommandLine(settings)
                .registerConverter(MemberAddress.class, MemberAddress::parse)
                .parseArgs(
                        "--name=first",
                        "--cluster-id=" + UUID.randomUUID(),
                        "--data-dir=" + directory,
                        "--ledger=first=127.0.0.1:7400",
                        "--listen=" + listenHost,
                        extraOption);
        return settings;
    }

    private static void assertFailure(
            Callable<AutoCloseable> starter, StopCause.Kind expectedKind, String expectedText) {
        StopCause cause = new ServerRun("first")
                .runServer(() -> new Server(starter.call(), Optional::empty))
                .orElseThrow();
        assertThat(cause.message()).contains(expectedText);
        assertThat(cause.kind()).isEqualTo(expectedKind);
    }
}
