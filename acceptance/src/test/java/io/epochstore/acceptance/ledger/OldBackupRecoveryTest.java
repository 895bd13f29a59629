package io.epochstore.acceptance.ledger;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.launcher.admin.AdminClient;
import io.epochstore.launcher.admin.Operation;
import io.epochstore.launcher.admin.OperationRequest;
import io.epochstore.launcher.admin.OperationType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OldBackupRecoveryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Map<Digest, byte[]> savedBlobs = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    /** When the ledger is lost, the backup lacks two nodes, names a retired one, and substitutes hold recent writes. */
    @Test
    void losesNoBlobThatWasPlacedAfterTheBackup() {
        LocalCluster cluster =
                fixture.startCluster(ClusterFixture.createOptions().putSetting("down_timeout", "3s"));
        AdminClient admin = fixture.getAdminClient();
        saveBlobs();
        fixture.runCli("ledger", "backup", "ledger.backup").assertSuccess();

        runOperation(OperationType.ADD, cluster.spawnNodes(2));
        runOperation(OperationType.RETIRE, List.of("node-1"));
        cluster.killProcess("node-1");
        cluster.killProcess("node-2");
        admin.waitUntil(
                "node-2 to be DOWN",
                TIMEOUT,
                () -> admin.findNode("node-2").orElseThrow().health() == NodeHealth.DOWN);
        saveBlobs();
        long lostEpoch = admin.getStatus().epoch();
        cluster.getManifest().ledger().forEach(member -> cluster.wipeProcess(member.name()));

        fixture.runCli("ledger", "recover", "--config", "cluster/config/ledger-1.conf", "--from", "ledger.backup")
                .assertSuccess();
        cluster.restartProcess("ledger-1");
        cluster.waitForLeader();
        assertThat(admin.getStatus().epoch()).isGreaterThan(lostEpoch);
        checkBlobs();
        saveBlobs();

        cluster.restartProcess("node-2");
        admin.waitUntilSettled(TIMEOUT);
        runOperation(OperationType.DRAIN, List.of("node-3"));
        cluster.killProcess("node-3");
        checkBlobs();
    }

    private void runOperation(OperationType type, List<String> nodes) {
        AdminClient admin = fixture.getAdminClient();
        Operation operation = admin.submitOperation(OperationRequest.of(type, nodes));
        assertThat(admin.waitForOperation(operation.id(), TIMEOUT, progress -> {})
                        .state())
                .isEqualTo(Operation.State.DONE);
    }

    private void saveBlobs() {
        for (int count = 0; count < 200; count++) {
            byte[] content = new byte[1024];
            random.nextBytes(content);
            savedBlobs.put(fixture.getClient().put(content).digest(), content);
        }
    }

    private void checkBlobs() {
        savedBlobs.forEach(
                (digest, content) -> assertThat(fixture.getClient().get(digest)).isEqualTo(content));
    }
}
