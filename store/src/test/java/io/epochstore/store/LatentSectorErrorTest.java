package io.epochstore.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.store.format.RemovedDigests;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bad sector in a file that the store can write again costs nothing. */
final class LatentSectorErrorTest {
    private final StoreFixture fixture =
            new StoreFixture(1, StoreOptions.createDefault(StoreFixture.TINY.clusterId(), "node-1"));

    @ParameterizedTest
    @CsvSource({
        "0000001.summary, true",
        "checkpoint.0, false",
        "checkpoint.1, true",
        "identity.0, false",
        "identity.1, true"
    })
    void storeReplacesTheSector(String fileName, boolean isAtEnd) throws IOException {
        List<TestBlob> blobs = fixture.storeBlobs(10, 300);
        fixture.restart();
        fixture.runForSeconds(2);
        fixture.disk.addLatentSectorError(fileName, isAtEnd ? (int) fixture.disk.getFileSize(fileName) - 1 : 0);

        fixture.restart();

        assertThat(fixture.writeBlob(TestBlob.createRandom(fixture.random, 300)))
                .isEqualTo(WriteResult.OK);
        assertThat(blobs).allMatch(fixture::isReadable);
        try (var file = fixture.disk.openFile(fileName)) {
            file.read(0, new byte[(int) file.getSize()]);
        }
    }

    @Test
    void removedDigestsInTheSectorStillMatchAPurge() throws IOException {
        List<Digest> digests = List.of(new Digest(1, 1, 1, 1), new Digest(2, 2, 2, 2));
        RemovedDigests.appendDigests(fixture.disk, 1, digests.subList(0, 1));
        fixture.disk.addLatentSectorError("0000001.removed", 0);

        RemovedDigests.appendDigests(fixture.disk, 1, digests.subList(1, 2));

        for (Digest digest : digests) {
            assertThat(RemovedDigests.containsAny(fixture.disk, 1, List.of(digest)))
                    .isTrue();
        }
    }
}
