package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Limits;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.store.disk.LocalDisk;
import io.epochstore.store.format.CommitRange;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.FileNames;
import io.epochstore.store.index.CopyState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlobFilesTest {
    private static final int SIZE = Limits.CHUNK_BYTES + 1;
    private static final int DIRECTORY_SEQUENCE_COUNT = 16_384;

    private final StoreFixture fixture = new StoreFixture(1, StoreFixture.TINY);

    @Test
    void keepsFilesOfSeveralDirectoriesThroughPowerLoss() throws IOException {
        skipToSequence(DIRECTORY_SEQUENCE_COUNT - 4);
        List<TestBlob> blobs = fixture.storeBlobs(8, SIZE);

        fixture.disk.losePower();
        fixture.reopen();

        assertThat(fixture.disk.listDirectory(Disk.ROOT)).contains("000000000.blobs", "000000001.blobs");
        assertThat(fixture.store.listLostPartitions()).isEmpty();
        assertThat(blobs).allMatch(fixture::isReadable);
    }

    @Test
    void makesRecoveredRenameDurable() throws IOException {
        for (int attempt = 0; attempt < 40; attempt++) {
            TestBlob blob = TestBlob.createRandom(fixture.random, SIZE);
            fixture.runForSeconds(2);
            fixture.disk.haltAfter(attempt % 8);
            fixture.writeBlob(blob);
            fixture.reopen();
            CopyState recoveredState = fixture.getCopyState(blob);

            fixture.restartAfterPowerLoss();

            assertThat(fixture.getCopyState(blob)).isEqualTo(recoveredState);
        }
    }

    @Test
    void readsReplacesAndReleasesFilesOfVersion1() throws IOException {
        List<TestBlob> blobs = fixture.storeBlobs(2, SIZE);
        for (String name : fixture.listFiles(".blob")) {
            fixture.disk.renameFile(name, name.substring(name.indexOf('/') + 1));
        }

        fixture.restart();
        assertThat(blobs).allMatch(fixture::isReadable);
        assertThat(fixture.writeBlob(blobs.getFirst())).isEqualTo(WriteResult.OK);
        fixture.restart();
        fixture.runForSeconds(5);

        assertThat(blobs).allMatch(fixture::isReadable);
        assertThat(fixture.listFiles(".blob")).hasSize(2);
        blobs.forEach(blob -> fixture.store.releasePartition(blob.getPartition()));
        fixture.runForSeconds(5);
        assertThat(fixture.listFiles(".blob")).isEmpty();
    }

    @Test
    void reportsPartitionOfFileInWrongDirectory() throws IOException {
        TestBlob blob = fixture.storeBlob(SIZE);
        fixture.runForSeconds(2);
        String name = fixture.listFiles(".blob").getFirst();
        fixture.disk.renameFile(name, name.replace("0.blobs/", "1.blobs/"));

        fixture.reopen();

        assertThat(fixture.store.listLostPartitions()).containsExactly(blob.getPartition());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".blob",
                "-5.blob",
                "-5-.blob",
                "--1.blob",
                "-5--1.blob",
                "-5-x.blob",
                "-5-1.blob.bak",
                "-5-1000000000000.blob"
            })
    void ignoresMalformedName(String suffix) {
        assertThat(FileNames.parseBlob(Disk.ROOT, "0".repeat(64) + suffix)).isEmpty();
    }

    @Test
    void recoversRealDirectoriesAndDeletesEmptyOnes(@TempDir Path directory) throws IOException {
        int fileCount = 2000;
        openRealStore(directory).close();
        try (LocalDisk disk = LocalDisk.open(directory)) {
            for (long index = 1; index <= fileCount; index++) {
                Copy copy = new Copy(
                        TestBlob.createRandom(fixture.random, 16).digest(), 100 * index, SIZE, Copy.NO_SEGMENT, 0);
                disk.createDirectory(FileNames.formatBlobDirectory(copy.sequence()));
                disk.openOrCreateFile(copy.getFileName()).close();
            }
        }
        Path emptyDirectory = Files.createDirectory(directory.resolve("000000fff.blobs"));

        try (RealStoreFixture reopened = openRealStore(directory)) {
            assertThat(reopened.getStatus().blobCount()).isEqualTo(fileCount);
        }
        assertThat(emptyDirectory).doesNotExist();
    }

    private static RealStoreFixture openRealStore(Path directory) throws IOException {
        return new RealStoreFixture(directory, StoreFixture.TINY, StoreFixture.PARTITION_BITS);
    }

    private void skipToSequence(long sequence) throws IOException {
        fixture.runForSeconds(2);
        try (DiskFile file = fixture.disk.openOrCreateFile(FileNames.COMMIT_RANGE)) {
            file.write(0, new CommitRange(sequence, sequence).encode());
        }
        fixture.restart();
    }
}
