package io.epochstore.ledger.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import io.epochstore.http.Json;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.net.security.Credentials;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import tools.jackson.databind.JsonNode;

/** Ledger members with real Ratis servers, sockets and directories, in this JVM. Members are numbered from 1. */
final class TestLedger implements AutoCloseable {
    static final String TOKEN = "test-token-0123456789abcdef";

    private static final int FIRST_PORT = 12_000;
    private static final int PORT_COUNT = 1000;
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(new SplittableRandom().nextInt(PORT_COUNT));

    record Reply(int status, byte[] body) {
        JsonNode json() {
            return Json.MAPPER.readTree(body);
        }

        /** Returns the document of a response that must have {@code expectedStatus}. */
        JsonNode requireStatus(int expectedStatus) {
            assertThat(status).as(new String(body, StandardCharsets.UTF_8)).isEqualTo(expectedStatus);
            return json();
        }
    }

    final UUID clusterId = UUID.randomUUID();
    final Set<String> successfulRoutes = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final Credentials credentials;
    private final Map<Integer, MemberAddress> addresses = new ConcurrentHashMap<>();
    private final Map<Integer, LedgerProcess> processes = new ConcurrentHashMap<>();
    private final List<StubNode> nodes = new ArrayList<>();
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile int[] seeds = {1, 2, 3};

    TestLedger(Path directory) {
        this(directory, null);
    }

    TestLedger(Path directory, Credentials credentials) {
        this.directory = directory;
        this.credentials = credentials;
    }

    static TestLedger startFounders(Path directory) throws IOException {
        TestLedger ledger = new TestLedger(directory);
        try {
            ledger.formatFounders();
            ledger.startMembers(1, 2, 3);
            ledger.waitUntilReady(1, 2, 3);
            return ledger;
        } catch (IOException | RuntimeException e) {
            ledger.close();
            throw e;
        }
    }

    static void waitUntil(ThrowingRunnable assertion) {
        Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(25))
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .untilAsserted(assertion);
    }

    /** Returns a port below the ephemeral range, so that no client socket takes it while its member restarts. */
    static int allocatePort() {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + NEXT_PORT.getAndIncrement() % PORT_COUNT;
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException e) {
                // The port is in use.
            }
        }
        throw new IllegalStateException("no free port from " + FIRST_PORT);
    }

    static List<Path> listSnapshots(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            return files.filter(file -> file.getFileName().toString().matches("snapshot\\.\\d+_\\d+"))
                    .toList();
        }
    }

    void formatFounders() throws IOException {
        for (int member = 1; member <= 3; member++) {
            LedgerProcess.formatDirectory(getConfig(member), 8, Settings.DEFAULTS.withValue("down_timeout", "1h"));
        }
    }

    MemberAddress getAddress(int member) {
        return addresses.computeIfAbsent(
                member,
                number -> new MemberAddress(
                        "ledger-" + number, "127.0.0.1", allocatePort(), allocatePort(), allocatePort()));
    }

    /** Called before {@code member} starts. */
    void renameMember(int member, String name) {
        String address = getAddress(member).toString();
        addresses.put(
                member, MemberAddress.parse(address.replace(getAddress(member).name(), name)));
    }

    Path getDirectory(int member) {
        return directory.resolve("ledger-" + member);
    }

    LedgerConfig getConfig(int member) {
        List<MemberAddress> founders =
                IntStream.of(seeds).mapToObj(this::getAddress).toList();
        return new LedgerConfig(
                clusterId,
                getAddress(member),
                "127.0.0.1",
                getDirectory(member),
                founders,
                credentials,
                Map.of(Role.ADMIN, TOKEN),
                false);
    }

    /** Sets the members that the configuration of a starting member lists. */
    void setSeeds(int... members) {
        seeds = members.clone();
    }

    LedgerProcess getProcess(int member) {
        return processes.get(member);
    }

    void startMembers(int... members) throws IOException {
        for (int member : members) {
            processes.put(member, LedgerProcess.start(getConfig(member)));
        }
    }

    void stopMembers(int... members) {
        for (int member : members) {
            LedgerProcess process = processes.remove(member);
            process.close();
            assertThat(process.awaitTermination())
                    .as("the fatal error of member %d", member)
                    .isEmpty();
        }
    }

    /** Waits until the member stops by itself, and returns its fatal error. */
    String awaitFailure(int member) {
        try (LedgerProcess process = processes.remove(member)) {
            return CompletableFuture.supplyAsync(process::awaitTermination, Thread::startVirtualThread)
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join()
                    .orElseThrow();
        }
    }

    /** Waits until the member is not ready for a cause that contains all {@code expectedTexts}. */
    void waitForObstacle(int member, String... expectedTexts) {
        waitUntil(() -> assertThat(sendRequest(member, "GET", "/readyz", "")
                        .requireStatus(503)
                        .get("message")
                        .asString())
                .contains(expectedTexts));
    }

    void wipeMember(int member) throws IOException {
        FileUtils.deleteFully(getDirectory(member));
    }

    /** Copies the directory of a stopped member, for {@link #restoreDisk}. */
    void saveDisk(int member) throws IOException {
        Path source = getDirectory(member);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve("saved-" + member).resolve(source.relativize(file)));
            }
        }
    }

    void restoreDisk(int member) throws IOException {
        wipeMember(member);
        Files.move(directory.resolve("saved-" + member), getDirectory(member));
    }

    /** Starts a storage node in a rack of its own, and waits until it has registered. */
    StubNode startNode(String name) {
        List<Endpoint> members =
                addresses.values().stream().map(MemberAddress::getRpcEndpoint).toList();
        StubNode node = new StubNode(clusterId, name, members);
        nodes.add(node);
        waitUntil(() -> assertThat(node.isRegistered()).isTrue());
        return node;
    }

    List<StubNode> startNodes(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> startNode("node-" + number))
                .toList();
    }

    /** Starts and adds {@code count} storage nodes, and waits until each has the first placement. */
    List<StubNode> startPlacedNodes(int count) {
        List<StubNode> startedNodes = startNodes(count);
        List<String> names =
                IntStream.rangeClosed(1, count).mapToObj("'node-%d'"::formatted).toList();
        sendChange(1, "POST", "/v1/operations", "{'type': 'add', 'nodes': %s}".formatted(names))
                .requireStatus(202);
        waitUntil(() -> assertThat(startedNodes).allMatch(node -> node.getMap().hasPlacement()));
        return startedNodes;
    }

    void waitUntilReady(int... members) {
        for (int member : members) {
            waitUntil(() -> sendRequest(member, "GET", "/readyz", "").requireStatus(200));
            waitUntil(() -> assertThat(
                            readFresh(member, "/v1/cluster").get("epoch").asLong(0))
                    .isPositive());
        }
    }

    int findLeader(int member) {
        String name = awaitFresh(member, "/v1/cluster").at("/ledger/leader").asString("");
        return name.isEmpty() ? findLeader(member) : Integer.parseInt(name.substring("ledger-".length()));
    }

    long getEpoch(int member) {
        return awaitFresh(member, "/v1/cluster").get("epoch").asLong();
    }

    /** Repeats a GET until the member answers with fresh state. */
    JsonNode awaitFresh(int member, String path) {
        AtomicReference<JsonNode> document = new AtomicReference<>();
        waitUntil(() -> document.set(readFresh(member, path)));
        return document.get();
    }

    /** Repeats an idempotent change through an election, and returns the first definite answer. */
    Reply sendChange(int member, String method, String path, String body) {
        return sendChange(member, method, path, body, UUID.randomUUID().toString());
    }

    Reply sendChange(int member, String method, String path, String body, String idempotencyKey) {
        AtomicReference<Reply> reply = new AtomicReference<>();
        waitUntil(() -> {
            reply.set(sendRequest(member, method, path, body, "Idempotency-Key", idempotencyKey));
            assertThat(reply.get().status()).isLessThan(503);
        });
        return reply.get();
    }

    /** Makes an epoch, if {@code byteCount} differs from the present value. */
    void setScrubRate(int member, long byteCount) {
        sendChange(member, "PATCH", "/v1/settings", "{'scrub_rate': '%dB'}".formatted(byteCount))
                .requireStatus(200);
    }

    /** Makes at least {@code epochCount} epochs. */
    void advanceEpochs(int member, int epochCount) {
        AtomicInteger nextRate = new AtomicInteger();
        try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int writer = 0; writer < 100; writer++) {
                writers.execute(() -> {
                    for (int rate; (rate = nextRate.incrementAndGet()) <= epochCount; ) {
                        setScrubRate(member, rate);
                    }
                });
            }
        }
    }

    Path saveBackup(int member) throws IOException {
        return Files.write(
                directory.resolve("backup"),
                sendChange(member, "GET", "/v1/ledger/backup", "").body());
    }

    /** Sends a request with the admin token. A single quote in {@code body} stands for a double quote. */
    Reply sendRequest(int member, String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(getAddress(member).formatAdminUrl(false) + path))
                .timeout(Duration.ofSeconds(30))
                .header("Authorization", "Bearer " + TOKEN)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        for (int index = 0; index < headers.length; index += 2) {
            request.setHeader(headers[index], headers[index + 1]);
        }
        HttpResponse<byte[]> response = httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        String route = OpenApiDocument.findRoute(method, path);
        String contentType = response.headers().firstValue("content-type").orElseThrow();
        OpenApiDocument.checkResponse(route, response.statusCode(), contentType, response.body());
        if (response.statusCode() < 300) {
            successfulRoutes.add(route);
        }
        return new Reply(response.statusCode(), response.body());
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        nodes.forEach(StubNode::close);
        processes.values().forEach(LedgerProcess::close);
        List.copyOf(processes.keySet()).forEach(this::stopMembers);
    }

    private JsonNode readFresh(int member, String path) {
        JsonNode document = sendRequest(member, "GET", path, "").requireStatus(200);
        assertThat(document.get("stale").asBoolean()).as("stale").isFalse();
        return document;
    }
}
