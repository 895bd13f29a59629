package io.epochstore.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.DataDirectory;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.common.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code verification_max_age} through the command line, on real processes with TLS. */
class VerificationAgeTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    @Test
    void maintenanceReadsNothingWithinTheAgeAndFindsOlderDamage() throws IOException {
        FIXTURE.startCluster(ClusterFixture.createOptions()
                .setNodeCount(3)
                .setRackCount(3)
                .setTlsEnabled(true)
                .putSetting("scrub_rate", "0"));
        AdminClient admin = FIXTURE.getAdminClient();
        admin.waitUntilSettled(ClusterFixture.TIMEOUT);
        var content = new BlobContent(1, 3_000_000);
        var blob = new SavedBlob(content.computeDigest(), content, 0);
        FIXTURE.getClient().put(blob.generateBytes());
        Polling.waitUntil(
                "3 copies",
                ClusterFixture.TIMEOUT,
                () -> admin.locateBlob(blob.digest()).holders().size() == 3);
        long writeNanos = System.nanoTime();
        for (String name : List.of("node-1", "node-2", "node-3")) {
            Polling.waitUntil(
                    "the time of the write in the checkpoint of " + name,
                    ClusterFixture.TIMEOUT,
                    () -> new DataDirectory(FIXTURE, name).hasVerificationTime(blob));
        }
        FIXTURE.getCluster().restartProcesses("node-2");
        admin.waitUntilSettled(ClusterFixture.TIMEOUT);
        var directory = new DataDirectory(FIXTURE, "node-2");
        directory.flipBit(blob);

        // A rate of 0 blocks a maintenance that has to read a copy.
        FIXTURE.runCli("settings", "set", "verification_max_age=14d", "repair_node_rate=0")
                .assertSuccess();
        FIXTURE.runCli("node", "maintenance", "node-1").assertSuccess();
        assertThat(admin.findNode("node-1").orElseThrow().verificationMaxAge()).isEqualTo("14d");
        assertThat(FIXTURE.getClient().findMissing(List.of(blob.digest())).missing())
                .isEmpty();
        assertThat(directory.hasIntactBytes(blob)).isFalse();

        admin.updateSettings(Map.of("repair_node_rate", "1GiB"));
        FIXTURE.runCli("node", "maintenance", "node-1", "--verification-max-age", "soon")
                .assertFailure(2, "--verification-max-age", "14d, 0 or unlimited");
        Polling.waitUntil(
                "the write to be older than 2 s",
                ClusterFixture.TIMEOUT,
                () -> System.nanoTime() - writeNanos > Duration.ofSeconds(3).toNanos());
        FIXTURE.runCli("node", "maintenance", "node-1", "--verification-max-age", "2s")
                .assertSuccess();

        assertThat(directory.hasIntactBytes(blob)).isTrue();
        assertThat(admin.listHistory(0, 1000))
                .filteredOn(entry -> entry.type().equals("maintenance"))
                .map(HistoryEntry::reason)
                .containsExactly("verification_max_age=14d", "verification_max_age=2s");
    }
}
