package io.epochstore.bench.run;

import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.ProcessEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives the event loop of each storage node a CPU that no other node's loop uses, as a node on its own machine has. The
 * scheduler otherwise queues one loop behind another while CPUs are idle. The thread that collects the node's garbage gets the same
 * CPU, which the loop leaves during a collection. See {@code journal/churn-latency.md}.
 */
final class LoopPinner {
    private static final String LOOP_THREAD_SUFFIX = "-replica";

    /** The content of {@code comm} for the thread on which the serial collector runs. */
    private static final String COLLECTOR_THREAD_NAME = "VM Thread\n";

    private final BitSet serverCpus;

    /** The thread IDs with their names, since a new thread has its creator's name at first. */
    private Set<String> knownThreads = Set.of();

    LoopPinner(BitSet serverCpus) {
        this.serverCpus = serverCpus;
    }

    /**
     * Sets the affinity of the threads that have started since the last call, which have inherited their creator's. Pins
     * no loop if there are more nodes than CPUs.
     */
    void assignThreads(LocalCluster cluster) {
        List<ProcessEntry.Node> nodes = cluster.getManifest().nodes();
        int[] cpus = serverCpus.stream().toArray();
        if (nodes.size() > cpus.length) {
            return;
        }
        Set<String> threads = new HashSet<>();
        for (int index = 0; index < nodes.size(); index++) {
            BitSet loopCpus = new BitSet();
            loopCpus.set(cpus[index]);
            if (cluster.findProcess(nodes.get(index).name()).isPresent()) {
                assignNodeThreads(nodes.get(index), loopCpus, threads);
            }
        }
        knownThreads = threads;
    }

    private void assignNodeThreads(ProcessEntry node, BitSet loopCpus, Set<String> threads) {
        try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(node.pid()), "task"))) {
            for (Path task : tasks.toList()) {
                String name = Files.readString(task.resolve("comm"));
                threads.add(task + name);
                if (!knownThreads.contains(task + name)) {
                    CpuAffinity.confineThread(
                            Integer.parseInt(task.getFileName().toString()),
                            name.startsWith(node.name() + LOOP_THREAD_SUFFIX) || name.equals(COLLECTOR_THREAD_NAME)
                                    ? loopCpus
                                    : serverCpus);
                }
            }
        } catch (IOException | UncheckedIOException _) {
            // The process or one of its threads has ended. The next call sees the rest.
        }
    }
}
