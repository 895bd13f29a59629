package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.node.replica.HotBlobCache;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 0 is a replica of the blob, and node 3 only caches it. */
class HotSmallBlobTest extends NodeTestBase {
    @Test
    void replicaRefersToCachesOnlyWhileItsReadRateIsHigh() {
        writeBlob();
        assertThat(readCacheCount(10)).isZero();
        assertThat(readCacheCount(2000)).isPositive();

        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(readCacheCount(10)).isZero();
    }

    @Test
    void relayServesItsCopyUntilThatExpiresAndNeverCountsIt() {
        writeBlob();
        fillCache();
        stopNode(0);

        assertThat(readThroughRelay())
                .isInstanceOfSatisfying(
                        Response.Content.class,
                        content -> assertThat(content.bytes()).isEqualTo(CONTENT));
        assertThat(call(3, new BlobRequest.CheckDigests(firstEpoch, List.of(DIGEST), false)))
                .isInstanceOfSatisfying(
                        Response.Holdings.class,
                        response -> assertThat(response.holdings()).containsExactly(Holding.ABSENT));

        scheduler.runFor(Duration.ofNanos(HotBlobCache.LIFETIME_NANOS));
        assertThat(readThroughRelay()).isInstanceOf(Response.Failure.class);
    }

    @Test
    void relayCachesNoMiss() {
        fillCache();
        writeBlob();

        assertThat(readThroughRelay()).isInstanceOf(Response.Content.class);
    }

    private void writeBlob() {
        assertThat(call(0, new BlobRequest.Put(firstEpoch, DIGEST, CONTENT))).isInstanceOf(Response.Stored.class);
    }

    private void fillCache() {
        readThroughRelay();
        readThroughRelay();
    }

    private Response readThroughRelay() {
        return call(3, new BlobRequest.Relay(0, getEndpoint(0), 1000, new BlobRequest.ReadInline(firstEpoch, DIGEST)));
    }

    /** Returns the hint in the last of {@code readCount} consecutive reads. */
    private int readCacheCount(int readCount) {
        List<Response> responses = Stream.generate(() -> call(0, new BlobRequest.ReadInline(firstEpoch, DIGEST)))
                .limit(readCount)
                .toList();
        return ((Response.Content) responses.getLast()).cacheCount();
    }
}
