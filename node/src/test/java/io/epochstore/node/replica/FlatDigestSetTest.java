package io.epochstore.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlatDigestSetTest {
    private static final int MAX_DIGEST_COUNT = 5;
    private static final List<Digest> DIGESTS = IntStream.range(0, 3 * MAX_DIGEST_COUNT)
            .mapToObj(size -> Digest.compute(new byte[size]))
            .toList();

    private final FlatDigestSet set = new FlatDigestSet(MAX_DIGEST_COUNT, 1);

    @Test
    void keepsTheFirstDistinctDigests() {
        for (Digest digest : DIGESTS) {
            set.addDigest(digest);
            set.addDigest(digest);
        }

        assertThat(DIGESTS.stream().filter(set::containsDigest)).isEqualTo(DIGESTS.subList(0, MAX_DIGEST_COUNT));
    }

    @Test
    void clearsAllDigests() {
        set.addDigest(DIGESTS.get(0));
        assertThat(set.containsDigest(DIGESTS.get(0))).isTrue();
        set.addDigest(DIGESTS.get(1));

        set.clear();
        set.addDigest(DIGESTS.get(2));

        assertThat(DIGESTS.stream().filter(set::containsDigest)).containsExactly(DIGESTS.get(2));
    }

    @Test
    void distinguishesDigestsWithTheSameHash() {
        var largeSet = new FlatDigestSet(1000, 1);
        // The hash selects the last slot, so the probes wrap around.
        List<Digest> digests = IntStream.range(0, 200)
                .mapToObj(index -> new Digest(0, -1, 0, index))
                .toList();

        digests.subList(0, 100).forEach(largeSet::addDigest);

        assertThat(digests.stream().filter(largeSet::containsDigest)).isEqualTo(digests.subList(0, 100));
    }
}
