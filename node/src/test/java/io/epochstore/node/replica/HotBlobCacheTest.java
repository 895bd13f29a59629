package io.epochstore.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HotBlobCacheTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Digest> removedDigests = new HashSet<>();
    private final HotBlobCache cache =
            new HotBlobCache(4, removedDigests::size, digest -> !removedDigests.contains(digest));

    @Test
    void admitsBlobAtItsSecondRead() {
        byte[] content = createContent(100);
        Digest digest = Digest.compute(content);

        cache.recordRead(digest, content);
        assertThat(cache.findBlob(digest)).isNull();
        cache.recordRead(digest, content);
        assertThat(cache.findBlob(digest)).isEqualTo(content);
    }

    @Test
    void servesOnlyWhatTheStoreStillHolds() {
        byte[] kept = createContent(100);
        Digest keptDigest = admitBlob(kept);
        Digest removedDigest = admitBlob(createContent(100));

        removedDigests.add(removedDigest);

        assertThat(cache.findBlob(removedDigest)).isNull();
        assertThat(cache.findBlob(keptDigest)).isEqualTo(kept);
    }

    @Test
    void dropsTheContentOfADamagedCopyThatWasReplaced() {
        Digest digest = Digest.compute(createContent(100));
        byte[] damagedContent = createContent(100);
        cache.recordRead(digest, damagedContent);
        cache.recordRead(digest, damagedContent);

        // The removal count changes, and the store holds the blob again.
        removedDigests.add(Digest.compute(damagedContent));

        assertThat(cache.findBlob(digest)).isNull();
    }

    @Test
    void removesOnlyTheGivenBlob() {
        byte[] kept = createContent(100);
        Digest keptDigest = admitBlob(kept);
        Digest removedDigest = admitBlob(createContent(100));

        cache.removeBlob(removedDigest);

        assertThat(cache.findBlob(removedDigest)).isNull();
        assertThat(cache.findBlob(keptDigest)).isEqualTo(kept);
    }

    @Test
    void distinguishesDigestsWithTheSameSlotAndFingerprint() {
        Digest digest = admitBlob(createContent(100));

        assertThat(cache.findBlob(new Digest(~digest.word0(), digest.word1(), digest.word2(), digest.word3())))
                .isNull();
    }

    @Test
    void neverReturnsOverwrittenContentWhileTheRingWrapsAround() {
        List<byte[]> contents = Stream.concat(
                        Stream.of(createContent(0), createContent(Limits.MAX_INLINE_BYTES)),
                        Stream.generate(() -> createContent(random.nextInt(1 << random.nextInt(1, 17)))))
                .limit(1000)
                .toList();
        List<Digest> digests = contents.stream().map(Digest::compute).toList();
        int hitCount = 0;
        for (int readCount = 0; readCount < 20_000; readCount++) {
            int index = random.nextInt(contents.size());
            byte[] found = cache.findBlob(digests.get(index));
            if (found == null) {
                cache.recordRead(digests.get(index), contents.get(index));
            } else {
                assertThat(found).isEqualTo(contents.get(index));
                hitCount++;
            }
        }
        // The ring holds about a quarter of the bytes.
        assertThat(hitCount).isBetween(2000, 10_000);
    }

    private Digest admitBlob(byte[] content) {
        Digest digest = Digest.compute(content);
        cache.recordRead(digest, content);
        cache.recordRead(digest, content);
        return digest;
    }

    private byte[] createContent(int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        return content;
    }
}
