package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.ClusterObserver;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.client.PutResult;
import io.epochstore.common.Polling;
import io.epochstore.core.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large reads with TLS, where only the replicas' tags detect damage that preserves a checksum. */
class EncryptedReadTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private static final List<String> NODE_NAMES = List.of("node-1", "node-2", "node-3", "node-4");
    private static final int LARGE_BYTES = 3 * Limits.CHUNK_BYTES - 7;

    private static ClusterObserver observer;

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createOptions()
                .setNodeCount(NODE_NAMES.size())
                .setLedgerCount(1)
                .setTlsEnabled(true)
                .putSetting("scrub_rate", "0"));
        observer = new ClusterObserver(FIXTURE);
    }

    @ParameterizedTest
    @CsvSource({"200000, true", "200000, false", LARGE_BYTES + ", true", LARGE_BYTES + ", false"})
    void downloadTakesEachChunkFromAnIntactCopy(int size, boolean isAtReplica) throws IOException {
        SavedBlob blob = saveBlob(size);
        List<String> replicaNames = listHolderNames(blob);

        String gatewayName = isAtReplica
                ? replicaNames.getFirst()
                : NODE_NAMES.stream()
                        .filter(name -> !replicaNames.contains(name))
                        .findFirst()
                        .orElseThrow();
        corruptCopies(blob, replicaNames.subList(0, 2));

        HttpResponse<byte[]> response = new GatewayClient(FIXTURE, gatewayName).getBlob(blob.digest());

        assertThat(blob.matchesBytes(response.body())).isTrue();
        assertThat(FIXTURE.getClient().getRange(blob.digest(), size - 100_000, 100_000))
                .isEqualTo(Arrays.copyOfRange(blob.generateBytes(), size - 100_000, size));
    }

    @ParameterizedTest
    @ValueSource(ints = {200_000, LARGE_BYTES})
    void noDownloadSucceedsIfEveryCopyIsDamaged(int size) throws IOException {
        SavedBlob blob = saveBlob(size);
        corruptCopies(blob, listHolderNames(blob));

        assertThat(NODE_NAMES.parallelStream()).noneMatch(name -> isDownloadComplete(name, blob));
    }

    private static boolean isDownloadComplete(String nodeName, SavedBlob blob) {
        try {
            return new GatewayClient(FIXTURE, nodeName).getBlob(blob.digest()).statusCode() == 200;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private static List<String> listHolderNames(SavedBlob blob) {
        return NODE_NAMES.stream()
                .filter(name -> new DataDirectory(FIXTURE, name).hasIntactBytes(blob))
                .toList();
    }

    private static SavedBlob saveBlob(int size) {
        var content = new BlobContent(ThreadLocalRandom.current().nextLong(), size);
        PutResult.Saved result = FIXTURE.getClient().put(content.generateBytes(0, size));
        var blob = new SavedBlob(result.digest(), content, result.epoch());
        Polling.waitUntil(
                "three copies",
                ClusterFixture.TIMEOUT,
                () -> listHolderNames(blob).size() == 3);
        CopyAudit.waitUntilLogsArePulled(observer, blob.digest());
        return blob;
    }

    /** A read first opens each file and fills the page cache, so that the next one is completed by the thread that sends it. */
    private static void corruptCopies(SavedBlob blob, List<String> nodeNames) throws IOException {
        for (String name : nodeNames) {
            assertThat(isDownloadComplete(name, blob)).isTrue();
        }
        for (String name : nodeNames) {
            new DataDirectory(FIXTURE, name).corruptPreservingChecksum(blob);
        }
    }
}
