package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share: time, randomness, the network, the trace and the counters. */
public final class Environment {
    public final long seed;
    public final Scheduler scheduler;
    public final SimulatedNetwork network;
    public final RandomGenerator random;

    /** Every blob that a client has tried to write. */
    public final Map<Digest, byte[]> contents = new LinkedHashMap<>();

    private final Map<String, Long> counters = new TreeMap<>();
    private final List<SimulatedNetwork.MessageFilter> filters = new ArrayList<>();
    private final @Nullable Consumer<String> traceOutput;

    public Environment(long seed, @Nullable Consumer<String> traceOutput) {
        this.seed = seed;
        this.scheduler = new Scheduler(seed);
        this.network = new SimulatedNetwork(scheduler);
        this.random = scheduler.splitRandom();
        this.traceOutput = traceOutput;
        network.setMessageFilter(this::isDropped);
    }

    public long readNanos() {
        return scheduler.readNanos();
    }

    public boolean isTracing() {
        return traceOutput != null;
    }

    /** Writes a line of the trace. {@code message} must have no effect, since it runs only in a traced run. */
    public void trace(Supplier<String> message) {
        if (traceOutput != null) {
            traceOutput.accept(String.format(Locale.ROOT, "%10.6f %s", readNanos() / 1e9, message.get()));
        }
    }

    /** Counts one execution of a path, for the coverage report. */
    public void countPath(String name) {
        counters.merge(name, 1L, Long::sum);
    }

    public Map<String, Long> getCounters() {
        return Collections.unmodifiableMap(counters);
    }

    /** Drops the messages that {@code filter} selects, until the returned action runs. */
    public Runnable addFilter(SimulatedNetwork.MessageFilter filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** Returns new random content, and records it in {@link #contents}. */
    public Digest createBlob(int size) {
        return createBlob(size, _ -> true);
    }

    /** Draws content until {@code filter} accepts its digest. Ignores it for a {@code size} with too few possible digests. */
    public Digest createBlob(int size, Predicate<Digest> filter) {
        byte[] content = new byte[size];
        Digest digest;
        do {
            random.nextBytes(content);
            digest = Digest.compute(content);
        } while (size > 1 && !filter.test(digest));
        contents.put(digest, content);
        return digest;
    }

    public byte[] getContent(Digest digest) {
        return Objects.requireNonNull(contents.get(digest));
    }

    public <T> T pickElement(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    /** Returns up to {@code count} distinct elements, in random order. */
    public <T> List<T> pickElements(List<T> candidates, int count) {
        List<T> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    public boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a log-uniform duration in nanoseconds, so that each order of magnitude is equally likely. */
    public long drawNanos(double minMillis, double maxMillis) {
        return (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()));
    }

    private boolean isDropped(Endpoint source, Endpoint target, Object message) {
        for (SimulatedNetwork.MessageFilter filter : filters) {
            if (filter.isDropped(source, target, message)) {
                return true;
            }
        }
        return false;
    }
}
