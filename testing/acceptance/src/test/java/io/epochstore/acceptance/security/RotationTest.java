package io.epochstore.acceptance.security;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.BackgroundLoad;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.common.PrivateFiles;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.Machine;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import io.epochstore.net.security.Credentials;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The documented procedures, under load. As in production, the commands change a copy that reaches the machines later. */
class RotationTest {
    private static final List<String> ROTATION_STEPS = List.of("rotate", "activate", "revoke-old");
    private static final List<String> GATEWAY_NAMES = List.of("node-1", "node-2", "node-3");
    private static final List<String> FIRST_UPDATED_NAMES = List.of("ledger-1", "node-1", "node-2");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final AtomicInteger httpRoundCount = new AtomicInteger();
    private final FutureTask<Integer> httpLoad = new FutureTask<>(this::runHttpLoad);
    private volatile boolean isLoadRunning = true;
    private LocalCluster cluster;
    private CredentialsDirectory secrets;
    private BackgroundLoad nativeLoad;

    @BeforeEach
    void startClusterAndLoad() throws IOException {
        cluster = fixture.startCluster(ClusterFixture.createC1Options().setTlsEnabled(true));
        secrets = new CredentialsDirectory(fixture.getScratchDirectory().resolve("secrets"));
        copyTree(cluster.getCredentials().getPath(), secrets.getPath());
        fixture.getAdminClient().waitUntilSettled(TIMEOUT);
        nativeLoad = new BackgroundLoad(fixture);
        nativeLoad.start();
        fixture.addResource(() -> isLoadRunning = false);
        Thread.startVirtualThread(httpLoad);
        waitForTraffic();
    }

    @Test
    void retiredGatewayWithOldCredentialsIsReported() throws Exception {
        fixture.runCli("node", "retire", "node-4").assertSuccess();

        runCommand("rotate", "gossip-key");
        for (String name : List.of("ledger-1", "ledger-2", "ledger-3", "node-1", "node-2", "node-3")) {
            updateMachine(name);
        }

        Polling.waitUntil(
                "the check to name only the retired node",
                TIMEOUT,
                () -> listCheckedNames("CREDENTIALS_DIFFER").equals(List.of("node-4 (retired)")));
        stopLoadAndAssertNoErrors();
    }

    @Test
    void replacesCertificatesCaAndGossipKeyWithoutAFailedRequest() throws Exception {
        Supplier<Response> oldCaller = connectWithCopiedCredentials("node-4");
        List<String> oldGossipKeys = readGossipKeys();
        Long epoch = fixture.getAdminClient().getStatus().epoch();

        runCommand("renew", "node-1", "ledger-2", "--validity=50d");
        updateAllMachines();
        Polling.waitUntil(
                "the expiry warning",
                TIMEOUT,
                () -> listCheckedNames("CERTIFICATE_EXPIRING").equals(List.of("ledger-2", "node-1")));
        assertThat(cluster.getLogFile("node-1")).content().contains("or its CA expires at");
        assertThat(fixture.sendRequest(fixture.createRequest("ledger-1", "/metrics"))
                        .body())
                .asString(UTF_8)
                .containsPattern("epochstore_cluster_certificate_remaining_seconds 43[12]\\d{4}\\.");

        runCommand("renew");
        updateAllMachines();
        Polling.waitUntil(
                "the end of the warning",
                TIMEOUT,
                () -> listCheckedNames("CERTIFICATE_EXPIRING").isEmpty());

        for (String step : ROTATION_STEPS) {
            runCommand(step, "ca");
            runCommand(step, "gossip-key");
            updateMachinesInTwoGroups();
            PrivateFiles.copyIfChanged(
                    secrets.getCaFile(), cluster.getCredentials().getCaFile());
        }

        Polling.waitUntil(
                "the end of a connection with the old CA", TIMEOUT, () -> oldCaller.get() instanceof Response.Failure);
        stopLoadAndAssertNoErrors();
        assertThat(readGossipKeys()).hasSize(1).doesNotContainAnyElementsOf(oldGossipKeys);
        assertThat(callAdmin(AdminClient::getStatus).epoch())
                .as("no node has restarted or been DOWN")
                .isEqualTo(epoch);
    }

    @Test
    void revokedMachineIsExcludedWithoutAFailedRequest() throws Exception {
        Supplier<Response> revokedCaller = connectWithCopiedCredentials("node-4");

        runCommand(
                "renew",
                "node-4"); // The revocation must also cover the earlier certificate, which the node still uses.
        runCommand("revoke", "node-4");
        updateAllMachines();

        Polling.waitUntil(
                "the revocation", TIMEOUT, () -> revokedCaller.get().toString().contains("revoked"));
        Polling.waitUntil(
                "the end of its heartbeats",
                TIMEOUT,
                () -> listCheckedNames("NODE_SILENT").contains("node-4"));
        Polling.waitUntil(
                "node-4 to refuse writes, although it could still probe through its peers",
                TIMEOUT,
                () -> readLog("node-4").contains("refusing writes"));

        AdminClient admin = fixture.getAdminClient();
        admin.waitUntil(
                "node-4 to be DOWN",
                TIMEOUT,
                () -> admin.findNode("node-4").orElseThrow().health() == NodeHealth.DOWN);

        for (String step : ROTATION_STEPS) {
            runCommand(step, "gossip-key");
            updateMachinesInTwoGroups();
        }
        admin.waitUntil(
                "the peers to refuse the gossip key of node-4, and so suspect it",
                TIMEOUT,
                () -> admin.findNode("node-4").orElseThrow().suspectedBy().size() >= 2);
        assertThat(admin.findNode("node-4").orElseThrow().health()).isEqualTo(NodeHealth.DOWN);
        stopLoadAndAssertNoErrors();
    }

    private String readLog(String name) {
        return Assertions.contentOf(cluster.getLogFile(name).toFile());
    }

    /** Returns what probes a member over one connection, with the present credentials of {@code name}. */
    private Supplier<Response> connectWithCopiedCredentials(String name) throws IOException {
        Path directory = fixture.getScratchDirectory().resolve("copied");
        copyTree(secrets.getMachineDirectory(name), directory);
        Credentials credentials = fixture.addResource(Credentials.load(directory, name, false));
        NettyEventLoop loop = fixture.addResource(new NettyEventLoop("caller", Throwable::printStackTrace));
        var transport = new NettyTransport(loop, null, credentials.getPeerCredentials());
        Endpoint member = cluster.getManifest().ledger().getFirst().toEndpoint();
        Supplier<Response> caller = () -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            loop.execute(() -> transport.sendRequest(
                    member,
                    Lane.INTERACTIVE,
                    new LedgerRequest.ProbeMajority(0),
                    TIMEOUT.toNanos(),
                    response::complete));
            return response.join();
        };
        assertThat(caller.get()).isInstanceOf(Response.ProbeAck.class);
        return caller;
    }

    /** Never retries. Each round has new connections, and trusts the clients' present {@code ca.pem}. */
    private int runHttpLoad() throws IOException, InterruptedException {
        while (isLoadRunning) {
            try (HttpClient client = TrustedCertificates.createHttpClient(cluster.findSslContext())) {
                for (String name : GATEWAY_NAMES) {
                    String content = UUID.randomUUID().toString();
                    HttpRequest.Builder request =
                            fixture.createRequest(name, "/cas/" + Digest.compute(content.getBytes(UTF_8)));
                    HttpResponse<String> put = client.send(
                            request.PUT(HttpRequest.BodyPublishers.ofString(content))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString());
                    assertThat(put.statusCode()).as(put.body()).isIn(200, 201);
                    assertThat(client.send(request.GET().build(), HttpResponse.BodyHandlers.ofString())
                                    .body())
                            .isEqualTo(content);
                }
            }
            httpRoundCount.incrementAndGet();
            Polling.sleep(Duration.ofMillis(100));
        }
        return httpRoundCount.get();
    }

    private void waitForTraffic() {
        int expectedRoundCount = httpRoundCount.get() + 3;
        nativeLoad.waitForWrites(100);
        Polling.waitUntil(
                "HTTP requests", TIMEOUT, () -> httpRoundCount.get() >= expectedRoundCount || httpLoad.isDone());
    }

    private void stopLoadAndAssertNoErrors() throws Exception {
        waitForTraffic();
        isLoadRunning = false;
        nativeLoad.stop();
        System.out.println(nativeLoad.formatSummary() + " http_rounds=" + httpLoad.get());
        nativeLoad.assertNoErrors();
        nativeLoad.assertAllReadable();
    }

    private void runCommand(String command, String... arguments) {
        List<Object> words = new ArrayList<>(List.of("credentials", command, secrets.getPath()));
        words.addAll(List.of(arguments));
        fixture.runCli(words.toArray()).assertSuccess();
    }

    private List<String> listCheckedNames(String code) {
        return callAdmin(AdminClient::getStatus).checks().stream()
                .filter(check -> check.code().equals(code))
                .flatMap(check -> check.nodes().stream())
                .toList();
    }

    /** Uses a new client, as each command does, since an admin client reads {@code ca.pem} once. */
    private <T> T callAdmin(Function<AdminClient, T> call) {
        try (LocalCluster reopened = LocalCluster.openCluster(cluster.getDirectory())) {
            return call.apply(reopened.getAdminClient());
        }
    }

    private List<String> readGossipKeys() throws IOException {
        return Files.readAllLines(
                cluster.getCredentials().getMachineDirectory("node-3").resolve(Credentials.DATAGRAM_KEY_FILE));
    }

    private void updateMachinesInTwoGroups() throws IOException {
        for (String name : FIRST_UPDATED_NAMES) {
            updateMachine(name);
        }
        Polling.waitUntil(
                "two groups of machines",
                TIMEOUT,
                () -> listCheckedNames("CREDENTIALS_DIFFER").size() >= FIRST_UPDATED_NAMES.size());
        waitForTraffic();
        updateAllMachines();
        Polling.waitUntil(
                "equal credentials",
                TIMEOUT,
                () -> listCheckedNames("CREDENTIALS_DIFFER").isEmpty());
    }

    private void updateAllMachines() throws IOException {
        for (Machine machine : secrets.listMachines()) {
            updateMachine(machine.name());
        }
    }

    private void updateMachine(String name) throws IOException {
        copyTree(secrets.getMachineDirectory(name), cluster.getCredentials().getMachineDirectory(name));
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            files.filter(Files::isRegularFile)
                    .forEach(file -> PrivateFiles.copyIfChanged(file, target.resolve(source.relativize(file))));
        }
    }
}
