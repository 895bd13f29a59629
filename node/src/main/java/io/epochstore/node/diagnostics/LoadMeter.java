package io.epochstore.node.diagnostics;

import io.epochstore.core.Digest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.LoadEstimate;
import io.epochstore.core.message.NodeDiagnostics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a node's load by blob and by client, over all protocols. Thread-safe.
 *
 * <p>A window's first {@value #SAMPLES_PER_STEP} requests are all counted, and the sampling rate halves after each further
 * {@value #SAMPLES_PER_STEP} samples. Time and memory therefore grow with the logarithm of the load. A request that is not sampled
 * costs one random number, with no lock and no allocation. See {@code journal/diagnostics.md}.
 */
public final class LoadMeter {
    private static final int SAMPLES_PER_STEP = 256;

    private record Candidate<K>(K key, LoadEstimate load, double priority) {}

    private final DoubleSupplier random;

    /** A request with at least this cost is always sampled, and a cheaper one in proportion. */
    private volatile double thresholdCost;

    private int sampleCount;
    private LoadEstimate total = LoadEstimate.ZERO;
    private Map<Digest, LoadEstimate> blobs = new HashMap<>();
    private Map<ClientIdentity, LoadEstimate> clients = new HashMap<>();

    /** {@code random} is uniform from 0 to below 1, and is called on every thread that uses the meter. */
    public LoadMeter(DoubleSupplier random) {
        this.random = random;
    }

    /**
     * Decides whether to sample a request, or with a {@code requestCount} of 0, a piece of its content.
     *
     * @return 0 if not, and otherwise the probability to pass to {@link #recordSample}
     */
    public double drawSample(int requestCount, long byteCount) {
        double cost = LoadEstimate.computeCost(requestCount, (double) byteCount);
        double threshold = thresholdCost;
        if (random.getAsDouble() * threshold >= cost) {
            return 0;
        }
        synchronized (this) {
            if (++sampleCount % SAMPLES_PER_STEP == 0) {
                thresholdCost = 2 * Math.max(1, thresholdCost);
            }
        }
        return Math.min(1, cost / threshold);
    }

    /** Records a sample. {@code byteCount} may include content that was unknown when it was drawn. */
    public synchronized void recordSample(
            double probability, ClientIdentity client, @Nullable Digest digest, int requestCount, long byteCount) {
        LoadEstimate load = new LoadEstimate(requestCount, (double) byteCount, 0).extrapolate(probability);
        total = total.add(load);
        clients.merge(client, load, LoadEstimate::add);
        if (digest != null) {
            blobs.merge(digest, load, LoadEstimate::add);
        }
    }

    /** Draws a sample and records it, for a caller that has all arguments at no cost. */
    public void recordTraffic(ClientIdentity client, @Nullable Digest digest, int requestCount, long byteCount) {
        double probability = drawSample(requestCount, byteCount);
        if (probability > 0) {
            recordSample(probability, client, digest, requestCount, byteCount);
        }
    }

    /** Starts a new window, and returns the last one's load with up to {@code maxCount} blobs and as many clients. */
    public NodeDiagnostics.Load closeWindow(int maxCount) {
        LoadEstimate closedTotal;
        Map<Digest, LoadEstimate> closedBlobs;
        Map<ClientIdentity, LoadEstimate> closedClients;
        synchronized (this) {
            closedTotal = total;
            closedBlobs = blobs;
            closedClients = clients;
            total = LoadEstimate.ZERO;
            blobs = new HashMap<>();
            clients = new HashMap<>();
            sampleCount = 0;
            thresholdCost = 0;
        }
        return new NodeDiagnostics.Load(
                closedTotal,
                selectEntries(closedBlobs, maxCount, NodeDiagnostics.BlobLoad::new),
                selectEntries(closedClients, maxCount, NodeDiagnostics.ClientLoad::new));
    }

    /**
     * Priority sampling (Duffield, Lund and Thorup). Unlike a list of the heaviest entries, it keeps the sum over all nodes
     * unbiased, so a client that is light on each of 1,000 nodes still gets its true total.
     */
    private <K, T> List<T> selectEntries(
            Map<K, LoadEstimate> loads, int maxCount, BiFunction<K, LoadEstimate, T> entryFactory) {
        var selected = new PriorityQueue<Candidate<K>>(Comparator.comparingDouble(Candidate::priority));
        loads.forEach((key, load) -> {
            double priority = load.getCost() / (1 - random.getAsDouble());
            if (selected.size() <= maxCount) {
                selected.add(new Candidate<>(key, load, priority));
            } else if (priority > selected.element().priority()) {
                selected.remove();
                selected.add(new Candidate<>(key, load, priority));
            }
        });
        double threshold = selected.size() > maxCount ? selected.remove().priority() : 0;
        List<T> entries = new ArrayList<>(selected.size());
        for (Candidate<K> candidate : selected) {
            double probability = Math.min(1, candidate.load().getCost() / threshold);
            entries.add(entryFactory.apply(candidate.key(), candidate.load().extrapolate(probability)));
        }
        return entries;
    }
}
