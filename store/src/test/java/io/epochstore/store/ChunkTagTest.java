package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.store.format.ChunkTag;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.format.TagKey;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tags that replace SHA-256 in reads and verifications. */
final class ChunkTagTest {
    private static final int MEDIUM_BYTES = 200_000;
    private static final int LARGE_BYTES = 3 * Limits.CHUNK_BYTES + 70_000;

    private final StoreFixture fixture = new StoreFixture(
            1, StoreFixture.deriveOptions(StoreFixture.TINY, 4 * MEDIUM_BYTES, new ReclaimPolicy(0, 0.1, 64 << 20)));

    @BeforeEach
    void commitVersion4() {
        fixture.store.enableCachedReads();
        fixture.enableClaims();
    }

    @Test
    void tagDependsOnTheKeyTheDigestAndTheChunkIndex() {
        var key = new TagKey(1, 2, 3, 4);
        var digest = new Digest(5, 6, 7, 8);
        var content = new Payload(new byte[] {9});

        // Computed with the openssl command, since stored tags must stay valid.
        assertThat(key.computeTag(digest, 10, content))
                .isEqualTo(new ChunkTag(0xab4f014654938879L, 0xb315a6d9805ace3cL));
        assertThat(List.of(
                        key.computeTag(digest, 10, content),
                        key.computeTag(digest, 11, content),
                        key.computeTag(new Digest(5, 6, 7, 9), 10, content),
                        new TagKey(1, 2, 3, 5).computeTag(digest, 10, content)))
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void readDetectsDamageThatPreservesTheChecksum(int size) {
        TestBlob blob = storeDamagedBlob(size);

        assertThat(readCachedChunk(blob, size / Limits.CHUNK_BYTES)).isNull();

        assertThat(fixture.readHashedRange(blob, size - 20, 20)).isEqualTo(ReadResult.Miss.DAMAGED);
        assertThat(readCachedChunk(blob, 0)).isNull();
        assertThat(fixture.writeBlob(blob)).isEqualTo(WriteResult.OK);
        assertHasValidTags(blob);
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void verificationAndScrubDetectDamageThatPreservesTheChecksum(int size) {
        TestBlob verified = storeDamagedBlob(size);
        TestBlob scrubbed = storeDamagedBlob(size);

        assertThat(fixture.verifyBlob(verified)).isEqualTo(CopyState.DAMAGED);
        fixture.store.setScrubRate(64 << 20);
        fixture.runForSeconds(2);

        assertThat(fixture.getCopyState(scrubbed)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void firstRangeAfterRestartReadsNoOtherChunk() {
        TestBlob blob = storeDamagedBlob(LARGE_BYTES);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.readHashedRange(blob, Limits.CHUNK_BYTES - 5, 10))
                .isInstanceOfSatisfying(
                        ReadResult.Found.class,
                        found -> assertThat(StoreFixture.takeBytes(found))
                                .isEqualTo(Arrays.copyOfRange(
                                        blob.content(), Limits.CHUNK_BYTES - 5, Limits.CHUNK_BYTES + 5)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void digestDecidesAboutCopyWhoseTagIsDamaged(boolean isTruncated) throws IOException {
        TestBlob blob = fixture.storeBlob(LARGE_BYTES);
        String name = fixture.listFiles(".blob").getFirst();
        long lastByte = fixture.disk.getFileSize(name) - 1;
        if (isTruncated) {
            fixture.truncateFile(name, lastByte);
        } else {
            fixture.disk.flipBit(name, lastByte * Byte.SIZE);
        }

        fixture.readRange(blob, 0, 1);
        assertThat(readCachedChunk(blob, 2)).isNotNull();
        assertThat(readCachedChunk(blob, 3)).isNull();
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);
        assertThat(fixture.isReadableWithHash(blob)).isTrue();
    }

    @Test
    void relocationCopiesTagsAndMakesNoneForDamagedContent() {
        TestBlob intact = fixture.storeBlob(MEDIUM_BYTES);
        TestBlob damaged = storeDamagedBlob(MEDIUM_BYTES);
        fixture.writeBlob(TestBlob.createRandom(fixture.random, MEDIUM_BYTES), new Claim(1, 1));
        List<String> oldFiles = fixture.listFilesWithBlob(intact);

        fixture.raiseCutoffs(StoreFixture.createCutoff(1, 2));
        fixture.runForSeconds(30);

        assertThat(fixture.disk.listFiles()).doesNotContainAnyElementsOf(oldFiles);
        assertHasValidTags(intact);
        assertThat(fixture.readHashedRange(damaged, 0, 1)).isEqualTo(ReadResult.Miss.DAMAGED);
    }

    @Test
    void onlyTheDigestFindsContentThatWasWrongBeforeItGotItsTag() {
        var blob = new TestBlob(Digest.EMPTY_BLOB, new byte[MEDIUM_BYTES]);
        fixture.writeBlob(blob);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DURABLE);

        CopyState state = fixture.awaitResult(callback -> fixture.store.verifyBlobByDigest(blob.digest(), callback));

        assertThat(state).isEqualTo(CopyState.DAMAGED);
        assertThat(fixture.verifyBlob(blob)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void scrubFindsContentThatWasWrongBeforeItGotItsTag() {
        var blob = new TestBlob(Digest.EMPTY_BLOB, new byte[MEDIUM_BYTES]);
        fixture.storeBlob(MEDIUM_BYTES);
        fixture.store.setScrubRate(1 << 20);
        fixture.runForSeconds(20);

        fixture.writeBlob(blob);
        fixture.runForSeconds(10);

        assertThat(fixture.getCopyState(blob)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void uploadWithWrongContentWritesNoTag() {
        byte[] chunk = new byte[Limits.CHUNK_BYTES];
        long startBytes = fixture.disk.getWrittenBytes();

        WriteResult result = fixture.writeBlob(new TestBlob(Digest.compute(chunk), new byte[2 * chunk.length]));
        fixture.runForSeconds(1);

        assertThat(result).isEqualTo(WriteResult.DIGEST_MISMATCH);
        assertThat(fixture.disk.getWrittenBytes() - startBytes)
                .isLessThan(RecordFormat.countDiskBytes(2L * chunk.length));
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void copyFromBeforeVersion4IsStillVerifiedByItsDigest(int size) {
        var upgraded = new StoreFixture(2, StoreFixture.TINY);
        TestBlob intact = upgraded.storeBlob(size);
        TestBlob damaged = upgraded.storeBlob(size);
        upgraded.enableClaims();
        upgraded.disk.corruptBlobPreservingChecksums(damaged.digest(), damaged.content());

        assertThat(upgraded.isReadableWithHash(intact)).isTrue();
        assertThat(upgraded.verifyBlob(intact)).isEqualTo(CopyState.DURABLE);
        assertThat(upgraded.verifyBlob(damaged)).isEqualTo(CopyState.DAMAGED);
    }

    @Test
    void tagCheckVerifiesNoLargeCopyFromBeforeVersion4() {
        var upgraded = new StoreFixture(2, StoreFixture.TINY);
        TestBlob medium = upgraded.storeBlob(MEDIUM_BYTES);
        TestBlob large = upgraded.storeBlob(LARGE_BYTES);
        upgraded.enableClaims();
        TestBlob tagged = upgraded.storeBlob(LARGE_BYTES);

        assertThat(List.of(medium, large, tagged).stream()
                        .map(blob -> ((ReadResult.Found) readByTag(upgraded, blob, 0, 100)).isVerified()))
                .containsExactly(true, false, true);
        assertThat(upgraded.listFiles(".hashes")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM_BYTES, LARGE_BYTES})
    void repeatedPartOfAChunkIsVerifiedByItsBlocks(int size) {
        TestBlob blob = fixture.storeBlob(size);
        int chunkOffset = size - size % Limits.CHUNK_BYTES;
        for (int offset :
                new int[] {chunkOffset, chunkOffset + 1, chunkOffset + BlockTags.BLOCK_BYTES - 5, size - 10}) {
            assertPartIsIntact(blob, offset);
        }

        fixture.disk.corruptBlobPreservingChecksums(blob.digest(), blob.content());

        // The damage is in the last block, which this read would otherwise include.
        assertPartIsIntact(blob, chunkOffset);
        assertThat(readByTag(fixture, blob, size - 10, 10)).isEqualTo(ReadResult.Miss.DAMAGED);
    }

    @Test
    void idleBlobFileIsClosedOnlyAfterItsCachedRead() {
        TestBlob blob = fixture.storeBlob(LARGE_BYTES);
        fixture.readRange(blob, 0, 1);
        CachedRead read = Stream.generate(
                        () -> fixture.store.findCachedRead(blob.digest(), 0, Limits.CHUNK_BYTES, ReadCheck.TAG))
                .limit(100)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        read.getReferences().retain();

        fixture.runForSeconds(3);

        assertThat(readCachedChunk(blob, 0)).isNull();
        assertThat(Stream.generate(read::tryRead).limit(100)).anyMatch(Objects::nonNull);
        assertThat(read.getReferences().release()).isTrue();
    }

    private void assertPartIsIntact(TestBlob blob, int offset) {
        assertThat(StoreFixture.takeBytes((ReadResult.Found) readByTag(fixture, blob, offset, 10)))
                .isEqualTo(Arrays.copyOfRange(blob.content(), offset, offset + 10));
    }

    private TestBlob storeDamagedBlob(int size) {
        TestBlob blob = fixture.storeBlob(size);
        assertHasValidTags(blob);
        fixture.disk.corruptBlobPreservingChecksums(blob.digest(), blob.content());
        return blob;
    }

    private void assertHasValidTags(TestBlob blob) {
        // This opens the file.
        fixture.readRange(blob, 0, 1);
        for (int start = 0; start < blob.content().length; start += Limits.CHUNK_BYTES) {
            byte[] expected = Arrays.copyOfRange(
                    blob.content(), start, Math.min(blob.content().length, start + Limits.CHUNK_BYTES));
            assertThat(Arrays.mismatch(readCachedChunk(blob, start / Limits.CHUNK_BYTES), expected))
                    .isEqualTo(-1);
        }
    }

    /** Returns the chunk only if it matches its tag. The simulated page cache misses at random. */
    private byte @Nullable [] readCachedChunk(TestBlob blob, int chunkIndex) {
        for (int attempt = 0; attempt < 100; attempt++) {
            CachedRead read = fixture.store.findCachedRead(
                    blob.digest(), (long) chunkIndex * Limits.CHUNK_BYTES, Limits.CHUNK_BYTES, ReadCheck.HASH);
            ReadResult.Found found = read == null ? null : read.tryRead();
            if (found != null) {
                return StoreFixture.takeBytes(found);
            }
        }
        return null;
    }

    private static ReadResult readByTag(StoreFixture fixture, TestBlob blob, long offset, int length) {
        return fixture.awaitResult(callback -> fixture.store.readRange(
                blob.digest(), offset, length, ReadCheck.TAG, StoreFixture.retainResult(callback)));
    }
}
