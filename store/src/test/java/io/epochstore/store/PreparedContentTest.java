package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.store.format.RecordType;
import io.epochstore.store.format.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Content with a summary, and the aligned records that large content gets. */
final class PreparedContentTest {
    private final StoreFixture fixture = new StoreFixture(
            1, StoreFixture.deriveOptions(StoreFixture.TINY, 64 << 20, new ReclaimPolicy(4096, 0.3, 64 << 20)));

    @BeforeEach
    void commitVersion4() {
        fixture.enableClaims();
    }

    @ParameterizedTest(name = "losesPower={0}")
    @ValueSource(booleans = {false, true})
    void alignsLargeBlobsAmongSmallOnesAndRecoversThem(boolean losesPower) throws IOException {
        List<TestBlob> blobs = new ArrayList<>();
        List<WriteResult> results = new ArrayList<>();
        for (int size : new int[] {Limits.CHUNK_BYTES, 100, 256 << 10, 300_001, 100_000, 4000, Limits.CHUNK_BYTES, 1}) {
            TestBlob blob = TestBlob.createRandom(fixture.random, size);
            blobs.add(blob);
            fixture.store.appendBlob(blob.digest(), prepareContent(blob, blob), results::add);
        }
        fixture.runForSeconds(2);
        blobs.add(fixture.storeBlob(500_000));
        assertThat(results).hasSize(8).containsOnly(WriteResult.OK);
        assertThat(fixture.store.getStatus().reclaimableBytes()).isZero();

        if (losesPower) {
            fixture.restartAfterPowerLoss();
        } else {
            fixture.restart();
        }

        assertThat(blobs).allMatch(fixture::isReadableWithHash);
        assertThat(fixture.store.getStatus().reclaimableBytes()).isZero();
        SegmentSummary summary = Objects.requireNonNull(SegmentSummary.load(fixture.disk, 1));
        for (int index : new int[] {0, 2, 3, 6, 8}) {
            int contentOffset = summary.getCopy(index).offset() + RecordType.TAGGED_BLOB.getHeaderBytes();
            assertThat(contentOffset % AlignedBuffers.BLOCK_BYTES).isZero();
        }
    }

    @Test
    void reportsTheDigestOfWrongContentAndGivesItNoTag() {
        TestBlob blob = TestBlob.createRandom(fixture.random, 100_000);
        TestBlob other = TestBlob.createRandom(fixture.random, 100_000);

        Payload prepared = prepareContent(other, blob);

        assertThat(ContentPreparer.findContentDigest(prepared)).isEqualTo(blob.digest());
        assertThat(((ChunkSummary) prepared.findSummary()).tag()).isNull();
        assertThat(ContentPreparer.findContentDigest(prepared.slice(0, 99_999))).isNull();
    }

    @Test
    void keepsEveryOtherComponentOfAWrite() {
        TestBlob blob = TestBlob.createRandom(fixture.random, 100_000);
        var content = new Payload(blob.content());
        for (var write : List.of(
                new BlobRequest.Put(1, 2, blob.digest(), 3, content),
                new BlobRequest.StageChunk(1, blob.digest(), 2, 3, content))) {
            assertThat(Request.CODEC.encode(fixture.store.getContentPreparer().prepareWrite(write)))
                    .isEqualTo(Request.CODEC.encode(write));
        }
    }

    @Test
    void ignoresTheTagOfAnotherStore() {
        var otherFixture = new StoreFixture(2, fixture.options);
        otherFixture.enableClaims();
        TestBlob blob = TestBlob.createRandom(fixture.random, 100_000);
        Payload prepared = prepareContent(blob, blob);
        ChunkSummary summary = (ChunkSummary) prepared.findSummary();
        Payload otherPrepared = otherFixture.store.getContentPreparer().prepareBlob(blob.digest(), prepared);

        assertThat(ChunkSummary.getTag(summary.tagKey(), blob.digest(), 0, prepared))
                .isSameAs(summary.tag());
        assertThat(ChunkSummary.getTag(summary.tagKey(), blob.digest(), 0, otherPrepared))
                .isEqualTo(summary.tag());
        assertThat(ChunkSummary.getTag(summary.tagKey(), blob.digest(), 1, prepared))
                .isNotEqualTo(summary.tag());
    }

    private Payload prepareContent(TestBlob named, TestBlob sent) {
        return fixture.store.getContentPreparer().prepareBlob(named.digest(), new Payload(sent.content()));
    }
}
