package io.epochstore.bench.run;

import io.epochstore.bench.BenchException;
import io.epochstore.core.process.CFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the generator off the servers' CPUs. Needs Linux. */
public final class CpuAffinity {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");
    private static final String STATUS_KEY = "Cpus_allowed_list:";
    private static final CFunction SET_AFFINITY = new CFunction("sched_setaffinity");

    private CpuAffinity() {}

    /** Parses a list such as {@code 0-7,16}, or throws a {@link BenchException}. */
    public static BitSet parseCpuList(String list) {
        BitSet cpus = new BitSet();
        for (String range : list.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range.strip());
            int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
            int last = first >= 0 && matcher.group(2) != null ? Integer.parseInt(matcher.group(2)) : first;
            if (first < 0 || last < first) {
                throw new BenchException("invalid CPU list '%s', expected numbers and ranges such as 0-7,16", list);
            }
            cpus.set(first, last + 1);
        }
        return cpus;
    }

    public static String formatCpuList(BitSet cpus) {
        return cpus.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
    }

    /** Returns the CPUs on which this process may run. */
    public static BitSet readAllowedCpus() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(STATUS_KEY))
                .map(line -> parseCpuList(line.substring(STATUS_KEY.length())))
                .findFirst()
                .orElseThrow();
    }

    /** Confines all threads of this process to its CPUs outside {@code serverCpus}, and returns their number, or 0. */
    public static int confineToOtherCpus(BitSet serverCpus) throws IOException {
        BitSet cpus = readAllowedCpus();
        cpus.andNot(serverCpus);
        if (!cpus.isEmpty()) {
            confineProcess(cpus);
        }
        return cpus.cardinality();
    }

    /** Confines all threads of this process. New threads inherit the CPUs of their creator. */
    public static void confineProcess(BitSet cpus) throws IOException {
        // Twice, because one pass misses a thread that starts during it.
        for (int pass = 0; pass < 2; pass++) {
            try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
                tasks.forEach(task ->
                        confineThread(Integer.parseInt(task.getFileName().toString()), cpus));
            }
        }
        if (!readAllowedCpus().equals(cpus)) {
            throw new BenchException("cannot confine the generator to CPUs %s", formatCpuList(cpus));
        }
    }

    /** {@code threadId} 0 is the caller. Ignores the result, which is an error only for a thread that has ended. */
    public static void confineThread(int threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(ValueLayout.JAVA_LONG, cpus.toLongArray());
            SET_AFFINITY.call(threadId, mask.byteSize(), mask.address(), 0, 0);
        }
    }
}
