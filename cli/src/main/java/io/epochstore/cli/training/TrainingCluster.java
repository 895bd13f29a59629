package io.epochstore.cli.training;

import io.epochstore.common.Polling;
import io.epochstore.common.PrivateFiles;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.launcher.ClusterOptions;
import io.epochstore.launcher.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A local cluster with TLS, some of whose JVMs record what they load and compile. A second process kills it and deletes its data
 * once this one has ended, also by SIGKILL.
 */
final class TrainingCluster implements AutoCloseable {
    static final List<String> NODE_NAMES = List.of("node-1", "node-2", "node-3", "node-4", "node-5");
    static final List<String> MEMBER_NAMES = List.of("ledger-1", "ledger-2", "ledger-3");
    static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    private static final int PARTITION_COUNT = 256;
    private static final String HEAP_SIZE = "384m";
    private static final String UNRECORDED_OPTIONS = "-XX:TieredStopAtLevel=1";

    /**
     * The optimizing compiler never takes over, since a method's profile would end there. So each profile covers all steps of the
     * training. See {@code journal/compilation-policy.md}.
     */
    private static final String RECORDING_OPTIONS = """
            -XX:AOTMode=record -XX:Tier4InvocationThreshold=2000000000 -XX:Tier4MinInvocationThreshold=2000000000
            -XX:Tier4CompileThreshold=2000000000 -XX:Tier4BackEdgeThreshold=2000000000""";

    private final Path directory;
    private final Process cleaner;

    TrainingCluster() throws IOException {
        directory = Files.createTempDirectory("epochstore-training-");
        cleaner = new ProcessBuilder(
                        "setsid",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        UNRECORDED_OPTIONS,
                        "-cp",
                        System.getProperty("java.class.path"),
                        TrainingCluster.class.getName(),
                        directory.toString())
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** The cleaning process. It waits for the end of its input, and then destroys the cluster in the directory that it is given. */
    public static void main(String[] arguments) throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        Path directory = Path.of(arguments[0]);
        if (Files.exists(directory.resolve(ClusterManifest.FILE_NAME))) {
            LocalCluster.openCluster(directory).destroyCluster();
        } else {
            PrivateFiles.deleteTree(directory);
        }
    }

    /** Starts all processes without recording, and adds all nodes but the last. */
    LocalCluster startCluster() {
        Stream.concat(NODE_NAMES.stream(), MEMBER_NAMES.stream())
                .forEach(name -> writeOptions(name, UNRECORDED_OPTIONS));
        return LocalCluster.startCluster(
                directory,
                new ClusterOptions()
                        .setNodeCount(NODE_NAMES.size() - 1)
                        .setRackCount(NODE_NAMES.size())
                        .setLedgerCount(MEMBER_NAMES.size())
                        .setPartitionCount(PARTITION_COUNT)
                        .putSetting("down_timeout", "2s")
                        .setTlsEnabled(true)
                        .setAttached(true)
                        .setHeapSize(HEAP_SIZE)
                        .addJvmOption("@" + directory.resolve("{name}.options")));
    }

    /** Kills the named processes and starts them with recording, which so includes the recovery of a data directory. */
    void restartRecording(LocalCluster cluster, List<String> names) {
        for (String name : names) {
            cluster.killProcess(name);
            writeOptions(name, "%s \"-XX:AOTConfiguration=%s\"".formatted(RECORDING_OPTIONS, getRecordingFile(name)));
        }
        cluster.startProcesses(names);
    }

    /** Stops the named recording processes, which write their recordings as they exit, and moves each to its output file. */
    void saveRecordings(LocalCluster cluster, Map<String, Path> outputFilesByName) throws IOException {
        outputFilesByName.keySet().forEach(name -> cluster.findProcess(name).ifPresent(ProcessHandle::destroy));
        cluster.listRunningNames().stream()
                .filter(name -> !outputFilesByName.containsKey(name))
                .forEach(cluster::killProcess);
        Polling.waitUntil(
                "the recording servers to exit",
                STEP_TIMEOUT,
                () -> cluster.listRunningNames().isEmpty());
        for (Map.Entry<String, Path> output : outputFilesByName.entrySet()) {
            Files.move(getRecordingFile(output.getKey()), output.getValue());
        }
    }

    @Override
    public void close() throws IOException {
        cleaner.getOutputStream().close();
        cleaner.onExit().join();
    }

    private Path getRecordingFile(String name) {
        return directory.resolve(name + ".recording");
    }

    private void writeOptions(String name, String options) {
        PrivateFiles.replaceFile(directory.resolve(name + ".options"), options + "\n");
    }
}
