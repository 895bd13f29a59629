package io.epochstore.bench.check;

import io.epochstore.bench.blob.BlobCatalog;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.driver.BlobDriver;
import io.epochstore.bench.driver.ContentVerifier;
import io.epochstore.bench.driver.Reply;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs operations on a {@link BlobDriver} and checks every answer against what was acknowledged. Confined to a loop. */
public final class CheckedClient {
    private static final BlobContent NO_CONTENT = new BlobContent(0, 0);

    private final EventLoop loop;
    private final BlobDriver driver;
    private final BlobCatalog catalog;

    public CheckedClient(EventLoop loop, BlobDriver driver, BlobCatalog catalog) {
        this.loop = loop;
        this.driver = driver;
        this.catalog = catalog;
    }

    public BlobContent getContent(KnownBlob blob) {
        return blob.isAbsent() ? NO_CONTENT : catalog.getContent(blob.blobId());
    }

    /** Hashes and writes a new blob. A large one is hashed on another thread, so that the loop does not stall. */
    public void putNewBlob(long blobId, BlobContent content, BiConsumer<Digest, Verdict> handler) {
        if (content.size() <= Limits.MAX_INLINE_BYTES) {
            byte[] bytes = content.generateBytes(0, (int) content.size());
            Digest digest = Digest.compute(bytes);
            driver.putBytes(digest, bytes, reply -> handler.accept(digest, checkWrite(digest, blobId, reply)));
        } else {
            loop.offload(
                    content::computeDigest,
                    digest -> putBlob(
                            new KnownBlob(digest, blobId, 0), content, verdict -> handler.accept(digest, verdict)));
        }
    }

    /** Writes a blob whose digest is known. */
    public void putBlob(KnownBlob blob, BlobContent content, Consumer<Verdict> handler) {
        Consumer<Reply> checker = reply -> handler.accept(checkWrite(blob.digest(), blob.blobId(), reply));
        if (content.size() <= Limits.CHUNK_BYTES) {
            driver.putBytes(blob.digest(), content.generateBytes(0, (int) content.size()), checker);
        } else {
            driver.putStream(blob.digest(), content, checker);
        }
    }

    public void getBlob(KnownBlob blob, BlobContent content, Consumer<Verdict> handler) {
        ContentVerifier verifier = new ContentVerifier(content);
        driver.getBlob(blob.digest(), verifier, reply -> handler.accept(checkRead(blob, verifier, reply)));
    }

    public void findMissing(List<KnownBlob> blobs, Consumer<Verdict> handler) {
        List<Digest> digests = blobs.stream().map(KnownBlob::digest).toList();
        driver.findMissing(
                digests,
                index -> getContent(blobs.get(index)).size(),
                reply -> handler.accept(
                        reply instanceof Reply.Existence existence
                                ? checkExistence(blobs, existence)
                                : createFailure(reply, blobs)));
    }

    private static Verdict checkWrite(Digest digest, long blobId, Reply reply) {
        return reply instanceof Reply.Done
                ? Verdict.OK
                : createFailure(reply, List.of(new KnownBlob(digest, blobId, 0)));
    }

    private static Verdict checkRead(KnownBlob blob, ContentVerifier verifier, Reply reply) {
        if (reply instanceof Reply.NotFound) {
            return blob.isAbsent() ? Verdict.OK : createWrong("false_not_found", "", blob);
        } else if (!(reply instanceof Reply.Done)) {
            return createFailure(reply, List.of(blob));
        } else if (blob.isAbsent()) {
            return createWrong("wrong_bytes", "content for a digest that was never written", blob);
        } else if (!verifier.isIntact()) {
            String message = "received_bytes=%d, expected_bytes=%d"
                    .formatted(verifier.getReceivedBytes(), verifier.getExpectedSize());
            return createWrong("wrong_bytes", message, blob);
        }
        return Verdict.OK;
    }

    private static Verdict checkExistence(List<KnownBlob> blobs, Reply.Existence existence) {
        Set<Digest> missing = new HashSet<>(existence.missing());
        Set<Digest> undecided = new HashSet<>(existence.undecided());
        List<KnownBlob> undecidedBlobs = new ArrayList<>();
        for (KnownBlob blob : blobs) {
            if (undecided.contains(blob.digest())) {
                undecidedBlobs.add(blob);
            } else if (missing.contains(blob.digest()) != blob.isAbsent()) {
                return createWrong(blob.isAbsent() ? "false_saved" : "false_missing", "", blob);
            }
        }
        return undecidedBlobs.isEmpty()
                ? Verdict.OK
                : new Verdict(Verdict.Status.FAILED, "UNDECIDED", "", undecidedBlobs);
    }

    private static Verdict createWrong(String reason, String message, KnownBlob blob) {
        return new Verdict(Verdict.Status.WRONG, reason, message, List.of(blob));
    }

    private static Verdict createFailure(Reply reply, List<KnownBlob> blobs) {
        return switch (reply) {
            case Reply.Failed(String code, String message) -> new Verdict(Verdict.Status.FAILED, code, message, blobs);
            case Reply.Shed _ -> Verdict.SHED;
            default -> new Verdict(Verdict.Status.WRONG, "invalid_reply", reply.toString(), blobs);
        };
    }
}
