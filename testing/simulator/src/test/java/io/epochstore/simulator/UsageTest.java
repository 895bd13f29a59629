package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.NamespaceList;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A namespace's usage and quota flag, while the blobs of different ages have different numbers of copies. */
class UsageTest {
    private static final Duration REPORT_TIME = Duration.ofSeconds(15);
    private static final String NAMESPACE = "x";
    private static final int BLOB_COUNT = 20;
    private static final int BLOB_BYTES = 1000;

    private final Environment environment = new Environment(1, null);
    private final Simulation simulation =
            new Simulation(environment, new ClusterShape(5, 0, 5, 3, 3, Settings.DEFAULTS));
    private final Cluster cluster = simulation.cluster;
    private final Client client = new Client(cluster, simulation.checkers, "client");

    @BeforeEach
    void createNamespace() {
        simulation.operator.submitNamespaceOperation(
                cluster.log.findLeader(),
                OperationType.CREATE_NAMESPACE,
                NamespaceArguments.of(NAMESPACE).withQuota(BLOB_COUNT * BLOB_BYTES + 1));
        environment.scheduler.runFor(Duration.ofSeconds(1));
    }

    @Test
    void blobsOfSubstitutesCountOnce() {
        saveBlobs(Namespace.DEFAULT_NAME, 10 * BLOB_COUNT);
        cluster.listMachines().getFirst().stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(REPORT_TIME);
        saveBlobs(NAMESPACE, BLOB_COUNT);
        checkUsage();
    }

    @Test
    void blobsOfDrainedNodesCountOnce() {
        saveBlobs(NAMESPACE, BLOB_COUNT);
        simulation.operator.submitOperation(
                cluster.log.findLeader(),
                OperationType.DRAIN,
                cluster.streamNodes().limit(2).map(NodeInfo::name).toList(),
                _ -> {});
        environment.scheduler.runFor(REPORT_TIME);
        saveBlobs(Namespace.DEFAULT_NAME, 10 * BLOB_COUNT);
        checkUsage();
    }

    /** The quota is one byte above the usage, and so was never reached, even while the reports were changing. */
    private void checkUsage() {
        AtomicReference<NamespaceList> result = new AtomicReference<>();
        cluster.log.findLeader().callAdmin(admin -> admin.listNamespaces(result::set));
        environment.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(result.get().findNamespace(NAMESPACE).byteCount()).isEqualTo(BLOB_COUNT * BLOB_BYTES);
        assertThat(result.get().findNamespace(Namespace.DEFAULT_NAME).blobCount())
                .isEqualTo(10 * BLOB_COUNT);
        assertThat(cluster.log.getState().recentHistory())
                .noneMatch(entry -> entry.type().equals("over_quota"));

        saveBlobs(NAMESPACE, 1);
        assertThat(cluster.getMap().namespaces().findByName(NAMESPACE).isOverQuota())
                .isTrue();
    }

    private void saveBlobs(String namespaceName, int blobCount) {
        for (int index = 0; index < blobCount; index++) {
            client.putBlob(namespaceName, environment.createBlob(BLOB_BYTES), _ -> {});
        }
        environment.scheduler.runFor(REPORT_TIME);
    }
}
