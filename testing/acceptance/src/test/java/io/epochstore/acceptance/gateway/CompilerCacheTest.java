package io.epochstore.acceptance.gateway;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static io.epochstore.acceptance.gateway.GatewayClient.assertError;
import static io.epochstore.acceptance.gateway.GatewayClient.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * The unmodified {@code ccache} and {@code sccache}. Each builds a project, and then builds it again without local state and
 * through another node, while one node drains and another is killed.
 */
class CompilerCacheTest {
    private static final int SOURCE_COUNT = 40;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    /** The environment of the tool under test. */
    private final Map<String, String> environment = new HashMap<>();

    private Path projectDirectory;

    /** Every tenth object has 600 kB that do not compress. */
    @BeforeEach
    void createProject() throws IOException {
        projectDirectory = Files.createDirectory(fixture.getScratchDirectory().resolve("project"));
        HexFormat escapes = HexFormat.of().withPrefix("\\x");
        for (int index = 0; index < SOURCE_COUNT; index++) {
            String data = escapes.formatHex(createContent(index % 10 == 0 ? 600_000 : 1000 * index));
            Files.writeString(
                    projectDirectory.resolve(index + ".c"), "const char data%d[] = \"%s\";\n".formatted(index, data));
        }
    }

    @Test
    void ccacheHitsEverythingWhileNodeDrainsAndAnotherIsKilled() throws IOException {
        fixture.startCluster(createOptions());
        configureCcache("node-1", getCacheUrl("node-1"));
        List<Digest> expectedObjects = buildProject("ccache", () -> {});
        assertThat(readCcacheStatistics()).contains("cache_miss\t" + SOURCE_COUNT, "remote_storage_error\t0");

        configureCcache("node-2", getCacheUrl("node-2"));
        assertThat(buildDuringFaults("ccache")).isEqualTo(expectedObjects);

        assertThat(readCcacheStatistics()).contains("remote_storage_hit\t" + SOURCE_COUNT, "cache_miss\t0");

        String bazelLayoutUrl = new GatewayClient(fixture, "node-2").getUrl() + "|layout=bazel";
        configureCcache("bazel-layout", bazelLayoutUrl);
        compileSource("ccache", 0);
        compileSource("ccache", 0);
        assertThat(readCcacheStatistics()).contains("remote_storage_hit\t1");
    }

    @Test
    @Tag("conda")
    void sccacheHitsEverythingOverTlsWhileNodeDrainsAndAnotherIsKilled() throws IOException {
        fixture.startCluster(createOptions().setTlsEnabled(true));
        fixture.addResource(() -> runTool("sccache", "--stop-server"));
        startSccache("node-1", Map.of("SCCACHE_WEBDAV_TOKEN", readToken(Role.WRITE)));
        List<Digest> expectedObjects = buildProject("sccache", () -> {});
        Polling.waitUntil(
                "sccache to write all objects",
                TIMEOUT,
                () -> readSccacheStatistics().get("cache_writes").asInt() == SOURCE_COUNT);
        runTool("sccache", "--stop-server").assertSuccess();

        startSccache(
                "node-2", Map.of("SCCACHE_WEBDAV_USERNAME", "any", "SCCACHE_WEBDAV_PASSWORD", readToken(Role.READ)));
        assertThat(buildDuringFaults("sccache")).isEqualTo(expectedObjects);

        assertThat(readSccacheStatistics().at("/cache_hits/counts/C~1C++").asInt())
                .isEqualTo(SOURCE_COUNT);
        assertRolesAreRequired();
    }

    private void assertRolesAreRequired() {
        var gateway = new GatewayClient(fixture, "node-1");
        for (String path : List.of("/cache/key", "/ac/" + Digest.compute(new byte[0]))) {
            var request = gateway.createRequest(path);
            assertError(gateway.sendRequest(request.setHeader("Authorization", "Bearer invalid")), 401, "UNAUTHORIZED");
            request.setHeader("Authorization", "Bearer " + readToken(Role.READ));
            assertError(gateway.sendRequest(request.PUT(BodyPublishers.noBody())), 403, "FORBIDDEN");
        }
    }

    private static ClusterOptions createOptions() {
        return ClusterFixture.createC1Options().setNodeCount(5).setRackCount(5).setLedgerCount(1);
    }

    private List<Digest> buildDuringFaults(String tool) throws IOException {
        // The drain must copy these blobs, and the low rate keeps it running.
        IntStream.range(0, 200).forEach(_ -> fixture.getClient().put(createContent(50_000)));
        AdminClient admin = fixture.getAdminClient();
        admin.updateSettings(Map.of("repair_node_rate", "1KiB"));
        OperationStatus drain = admin.submitOperation(OperationRequest.of(OperationType.DRAIN, List.of("node-4")));

        List<Digest> objects = buildProject(tool, () -> fixture.getCluster().killProcess("node-5"));

        assertThat(admin.getOperation(drain.id()).isFinished()).isFalse();
        return objects;
    }

    /** Compiles all sources, runs {@code fault} after a quarter of them, and returns the digests of the objects. */
    private List<Digest> buildProject(String tool, Runnable fault) throws IOException {
        Digest[] objects = new Digest[SOURCE_COUNT];
        for (int index = 0; index < SOURCE_COUNT; index++) {
            if (index == SOURCE_COUNT / 4) {
                fault.run();
            }
            objects[index] = compileSource(tool, index);
        }
        return List.of(objects);
    }

    private Digest compileSource(String tool, int index) throws IOException {
        runTool(tool, "gcc", "-c", index + ".c", "-o", "object.o").assertSuccess();
        Path objectFile = projectDirectory.resolve("object.o");
        Digest digest = Digest.compute(Files.readAllBytes(objectFile));
        Files.delete(objectFile);
        return digest;
    }

    private void configureCcache(String directoryName, String remoteStorage) {
        environment.put(
                "CCACHE_DIR",
                fixture.getScratchDirectory().resolve("ccache-" + directoryName).toString());
        environment.put("CCACHE_REMOTE_ONLY", "true");
        // The default of 100 ms to connect is too short for a saturated machine.
        environment.put("CCACHE_REMOTE_STORAGE", remoteStorage + "|connect-timeout=10000");
    }

    private List<String> readCcacheStatistics() {
        return runTool("ccache", "--print-stats")
                .assertSuccess()
                .stdout()
                .lines()
                .toList();
    }

    private void startSccache(String nodeName, Map<String, String> credentials) {
        environment.clear();
        environment.putAll(credentials);
        environment.put(
                "SCCACHE_SERVER_UDS",
                fixture.getScratchDirectory().resolve(nodeName + ".socket").toString());
        environment.put("SCCACHE_WEBDAV_ENDPOINT", getCacheUrl(nodeName));
        environment.put("SSL_CERT_FILE", fixture.getCluster().getManifest().caFile());
        runTool("sccache", "--start-server").assertSuccess();
    }

    private JsonNode readSccacheStatistics() {
        return runTool("sccache", "--show-stats", "--stats-format=json")
                .assertSuccess()
                .parseJson()
                .get("stats");
    }

    private String getCacheUrl(String nodeName) {
        return new GatewayClient(fixture, nodeName).getUrl().resolve("/cache").toString();
    }

    private String readToken(Role role) {
        return fixture.getCluster().getCredentials().readToken(role);
    }

    /** Runs a command without the user's configuration. */
    private CommandResult runTool(Object... words) {
        ProcessBuilder builder = Commands.createProgram(words).directory(projectDirectory.toFile());
        builder.environment().keySet().removeIf(name -> name.contains("CCACHE_") || name.startsWith("XDG_"));
        builder.environment().put("HOME", fixture.getScratchDirectory().toString());
        builder.environment().putAll(environment);
        return Commands.runProcess(builder);
    }
}
