package io.epochstore.bench.load;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.ContentVerifier;
import io.epochstore.bench.driver.Reply;
import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** A store in a map, with one optional defect, that also answers existence checks as its storage nodes would. */
final class InMemoryStore implements BlobDriver, Transport {
    enum Defect {
        NONE,
        WRONG_BYTES,
        TRUNCATED_BYTES,
        FALSE_NOT_FOUND,
        FALSE_SAVED,
        FALSE_MISSING,
        FAILING_WRITES,
        NO_ANSWERS
    }

    final Map<Digest, byte[]> blobs = new ConcurrentHashMap<>();
    /** The blobs that only node 0 lacks. */
    final Set<Digest> digestsAbsentFromFirstNode = ConcurrentHashMap.newKeySet();

    volatile Defect defect = Defect.NONE;

    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        if (defect == Defect.FAILING_WRITES || !Digest.compute(bytes).equals(digest)) {
            handler.accept(new Reply.Failed("UNAVAILABLE", ""));
        } else if (defect != Defect.NO_ANSWERS) {
            blobs.put(digest, bytes);
            handler.accept(Reply.DONE);
        }
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        putBytes(digest, content.generateBytes(0, (int) content.size()), handler);
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        byte[] stored = blobs.get(digest);
        if (stored == null || defect == Defect.FALSE_NOT_FOUND) {
            handler.accept(Reply.NOT_FOUND);
            return;
        }
        byte[] bytes = Arrays.copyOf(stored, defect == Defect.TRUNCATED_BYTES ? stored.length / 2 : stored.length);
        if (defect == Defect.WRONG_BYTES && bytes.length > 0) {
            bytes[bytes.length / 2] ^= 1;
        }
        verifier.acceptBytes(bytes);
        handler.accept(Reply.DONE);
    }

    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        List<Digest> missing = digests.stream()
                .filter(digest ->
                        defect == Defect.FALSE_MISSING || (defect != Defect.FALSE_SAVED && !blobs.containsKey(digest)))
                .toList();
        handler.accept(new Reply.Existence(missing, List.of()));
    }

    @Override
    public void selectNamespace(String name) {
        throw new UnsupportedOperationException("name=" + name);
    }

    @Override
    public Map<String, Long> getCounters() {
        return Map.of();
    }

    @Override
    public void sendRequest(
            Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        List<Holding> holdings = ((BlobRequest.CheckDigests) request)
                .digests().stream()
                        .map(digest -> blobs.containsKey(digest)
                                && !(target.name().equals("node-0") && digestsAbsentFromFirstNode.contains(digest)))
                        .map(isHeld -> isHeld ? Holding.ACKNOWLEDGED : Holding.ABSENT)
                        .toList();
        handler.accept(new Response.Holdings(1, holdings, true));
    }
}
