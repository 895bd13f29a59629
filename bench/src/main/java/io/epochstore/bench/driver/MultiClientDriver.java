package io.epochstore.bench.driver;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.core.Digest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/** Separate clients on one loop. Each operation goes to a random client, so each client has independent arrivals. */
public final class MultiClientDriver implements BlobDriver {
    private final List<BlobDriver> clients;
    private final RandomGenerator random;

    /** The clients from this index on have not started, and the first one does their operations. */
    private int startedCount;

    public MultiClientDriver(List<BlobDriver> clients, RandomGenerator random) {
        this.clients = List.copyOf(clients);
        startedCount = clients.size();
        this.random = random;
    }

    /** Lets only the first {@code fraction} of the clients make requests, and always the first one. Called on the loop. */
    public void setStartedFraction(double fraction) {
        startedCount = Math.clamp(Math.round(fraction * clients.size()), 1, clients.size());
    }

    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        chooseClient().putBytes(digest, bytes, handler);
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        chooseClient().putStream(digest, content, handler);
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        chooseClient().getBlob(digest, verifier, handler);
    }

    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        chooseClient().findMissing(digests, sizeByIndex, handler);
    }

    @Override
    public void selectNamespace(String name) {
        clients.forEach(client -> client.selectNamespace(name));
    }

    @Override
    public Map<String, Long> getCounters() {
        Map<String, Long> sums = new TreeMap<>();
        clients.forEach(client -> client.getCounters().forEach((key, count) -> sums.merge(key, count, Long::sum)));
        return sums;
    }

    private BlobDriver chooseClient() {
        int index = random.nextInt(clients.size());
        return clients.get(index < startedCount ? index : 0);
    }
}
