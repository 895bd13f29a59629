package io.epochstore.acceptance.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import io.epochstore.net.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The unmodified Bazel, with TLS and tokens. It builds the workspace in {@code src/test/resources/bazel}, and then builds it again
 * without local state and through another node, while one node drains and another is killed.
 */
@Tag("conda")
class BazelTest {
    private static final Path WORKSPACE = Commands.CHECKOUT.resolve("testing/acceptance/src/test/resources/bazel");
    private static final int ACTION_COUNT = 50;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @CsvSource({"https, false", "grpcs, false", "grpcs, true"})
    void hitsEverythingWhileNodeDrainsAndAnotherIsKilled(String scheme, boolean isCompressed) throws IOException {
        LocalCluster cluster = fixture.startCluster(ClusterFixture.createOptions()
                .setNodeCount(5)
                .setRackCount(5)
                .setLedgerCount(1)
                .setTlsEnabled(true));
        String compressionOption = "--remote_cache_compression=" + isCompressed;

        String firstLog = runBuild("first", scheme, "node-1", Role.WRITE, compressionOption);
        assertThat(firstLog).contains("1 internal, %d local.".formatted(ACTION_COUNT + 1));

        // The low rate keeps the drain running.
        AdminClient admin = fixture.getAdminClient();
        admin.updateSettings(Map.of("repair_node_rate", "1KiB"));
        OperationStatus drain = admin.submitOperation(OperationRequest.of(OperationType.DRAIN, List.of("node-4")));
        ProcessHandle killedNode = cluster.findProcess("node-5").orElseThrow();
        String secondLog = runBuild(
                "second",
                scheme,
                "node-2",
                Role.READ,
                compressionOption,
                "--noremote_upload_local_results",
                "--define=node_pid=" + killedNode.pid());

        assertThat(secondLog)
                .contains(": %d remote cache hit, 1 internal, 1 local.".formatted(ACTION_COUNT), "assembled");
        assertThat(computeOutputDigests("second"))
                .hasSizeGreaterThan(ACTION_COUNT)
                .isEqualTo(computeOutputDigests("first"));
        assertThat(cluster.findProcess("node-5")).isEmpty();
        assertThat(admin.getOperation(drain.id()).isFinished()).isFalse();
    }

    /** Builds in a new output base, and returns Bazel's log, which has no warning about the cache. */
    private String runBuild(String buildName, String scheme, String nodeName, Role role, String... options)
            throws IOException {
        LocalCluster cluster = fixture.getCluster();
        var node = (ProcessEntry.Node) cluster.getManifest().getProcess(nodeName);
        Path rcFile = Files.writeString(
                fixture.getScratchDirectory().resolve(buildName + ".bazelrc"),
                "build --remote_cache=%s://%s --tls_certificate=%s --remote_header='Authorization=Bearer %s'%n"
                        .formatted(
                                scheme,
                                node.grpcAddress(),
                                cluster.getManifest().caFile(),
                                cluster.getCredentials().readToken(role)));
        ProcessBuilder builder = Commands.createProgram(
                "bazel",
                "--batch",
                "--nosystem_rc",
                "--nohome_rc",
                "--bazelrc=" + rcFile,
                "--output_base=" + getOutputBase(buildName),
                "--host_jvm_args=-XX:TieredStopAtLevel=1",
                "build",
                "--experimental_convenience_symlinks=ignore",
                "--experimental_writable_outputs",
                "--jobs=8",
                "//:all");
        builder.command().addAll(List.of(options));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        String log = Commands.runProcess(builder.directory(WORKSPACE.toFile()).redirectErrorStream(true))
                .assertSuccess()
                .stdout();
        assertThat(log).doesNotContainPattern("(?i)WARNING:.*remote");
        return log;
    }

    private Map<Path, Digest> computeOutputDigests(String buildName) throws IOException {
        Path outputDirectory = getOutputBase(buildName).resolve("execroot/_main/bazel-out");
        Map<Path, Digest> digestsByPath = new TreeMap<>();
        try (Stream<Path> files = Files.walk(outputDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path relativePath = outputDirectory.relativize(file);
                if (relativePath.toString().contains("/bin/")) {
                    digestsByPath.put(relativePath, Digest.compute(Files.readAllBytes(file)));
                }
            }
        }
        return digestsByPath;
    }

    private Path getOutputBase(String buildName) {
        return fixture.getScratchDirectory().resolve("output-" + buildName);
    }
}
