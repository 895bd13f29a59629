package io.epochstore.bench.command;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.run.Generator;
import io.epochstore.bench.run.Protocol;
import io.epochstore.core.settings.Unit;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of the client instances. */
public final class LoadOptions {
    private static final double OPS_PER_SECOND_PER_INSTANCE = 36_000;

    @Option(
            names = "--protocol",
            paramLabel = "native|forwarding|verifying|http|http-replica|grpc|grpc-stream",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The Java client, the same with write forwarding or with verified existence checks, the HTTP API at any node or at a replica, or gRPC with or without batches (default: native).")
    private String protocol = "native";

    @Option(
            names = "--instances",
            paramLabel = "N",
            description = "Client instances, each with one thread (default: 1/2 to 3/4 of the generator's CPUs).")
    private @Nullable Integer instanceCount;

    /** Returns {@code value}, or throws a {@link BenchException} that names the option. */
    static <T extends Number> T checkRange(String option, T value, Number min, Number max) {
        if (!(value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue())) {
            throw new BenchException("%s is %s, expected %s to %s", option, value, min, max);
        }
        return value;
    }

    /** Returns the constant with {@code name} in any letter case, or throws a {@link BenchException} that lists all. */
    static <T extends Enum<T>> T parseConstant(String kind, String name, T[] constants) {
        return Arrays.stream(constants)
                .filter(constant -> constant.name().replace('_', '-').equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new BenchException(
                        "unknown %s '%s', expected one of %s",
                        kind,
                        name,
                        Arrays.toString(constants).toLowerCase(Locale.ROOT).replace('_', '-')));
    }

    static long parseSize(String option, String text) {
        try {
            return Unit.BYTES.parseInput(text);
        } catch (IllegalArgumentException e) {
            throw new BenchException("%s: %s", option, String.valueOf(e.getMessage()));
        }
    }

    public Protocol getProtocol() {
        return Arrays.stream(Protocol.values())
                .filter(candidate -> candidate.getKey().equalsIgnoreCase(protocol))
                .findFirst()
                .orElseThrow(() -> new BenchException(
                        "--protocol is '%s', expected native, forwarding, verifying, http, http-replica, grpc or grpc-stream",
                        protocol));
    }

    /** Chooses fewer instances for a rate that does not need all, since each sends its own packets to every node. */
    public int chooseInstanceCount(int cpuCount, int clientCount, double peakOpsPerSecond) {
        int maxCount = chooseInstanceCount(cpuCount, clientCount);
        if (instanceCount != null || getProtocol().usesGateway()) {
            return maxCount;
        }
        int neededCount = (int) Math.ceil(peakOpsPerSecond / OPS_PER_SECOND_PER_INSTANCE);
        return Math.min(maxCount, Math.max(neededCount, Math.max(2, cpuCount / 2)));
    }

    /** Leaves a quarter of the CPUs to the garbage collector, the compiler and the hashing of large blobs. */
    public int chooseInstanceCount(int cpuCount, int clientCount) {
        return instanceCount != null
                ? checkRange("--instances", instanceCount, 1, Generator.MAX_INSTANCE_COUNT)
                : Math.min(clientCount, Math.clamp(cpuCount * 3L / 4, 2, Generator.MAX_INSTANCE_COUNT));
    }
}
