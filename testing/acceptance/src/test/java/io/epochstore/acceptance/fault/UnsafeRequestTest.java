package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that would leave a blob with fewer than 2 live copies is refused with its blockers, and for good (P8). */
class UnsafeRequestTest extends SharedClusterTestBase {

    private final Queue<Refusal> refusals = new ConcurrentLinkedQueue<>();

    private record Refusal(OperationRequest request, String idempotencyKey, OperationStatus operation, long epoch) {
        List<String> listBlockerCodes() {
            return operation.blockers().stream().map(OperationBlocker::code).toList();
        }

        List<String> listBlockingNodes() {
            return operation.blockers().stream()
                    .flatMap(blocker -> blocker.nodes().stream())
                    .toList();
        }
    }

    /** No node becomes DOWN, so only the admission probes can find a dead peer. */
    @BeforeAll
    void startCluster() {
        cluster = LoadedCluster.start(
                fixture,
                LoadedCluster.createOptions().setNodeCount(5).setRackCount(5).putSetting("down_timeout", "10m"));
    }

    @BeforeEach
    void clearRefusals() {
        refusals.clear();
    }

    /** By now the cause of each refusal is gone. A new leader then commits any entry that the old one has left. */
    @Override
    void verifyRecovery() {
        cluster.admin().waitUntilSettled(TIMEOUT);
        String leader = cluster.processes().waitForLeader();
        cluster.processes().killProcess(leader);
        cluster.startProcess(leader);
        cluster.verifyRecovery();

        for (Refusal refusal : refusals) {
            assertThatThrownBy(() -> cluster.admin().submitOperation(refusal.request(), refusal.idempotencyKey()))
                    .isInstanceOfSatisfying(
                            AdminException.class, e -> assertThat(e.getCode()).isEqualTo(AdminException.UNSAFE));
            assertThat(cluster.admin().getOperation(refusal.operation().id()).state())
                    .isEqualTo(OperationState.REFUSED);
            for (ClusterMap map : cluster.observer().listMaps(refusal.epoch())) {
                assertThat(map.nodes())
                        .filteredOn(node -> refusal.request().nodes().contains(node.name()))
                        .allMatch(node -> node.state() == NodeState.ACTIVE);
            }
        }
    }

    @Test
    void refusesToTakeOutTooManyNodes() {
        Refusal maintenance = expectRefusal(OperationType.MAINTENANCE, "node-1", "node-2");
        assertThat(maintenance.listBlockerCodes()).containsOnly("TOO_FEW_COPIES");
        assertThat(maintenance.listBlockingNodes()).containsOnly("node-1", "node-2");
        assertThat(maintenance.operation().blockers().getFirst().partitions()).isNotEmpty();

        for (OperationType type : List.of(OperationType.DRAIN, OperationType.RETIRE)) {
            assertThat(expectRefusal(type, "node-1", "node-2", "node-3").listBlockerCodes())
                    .containsOnly("TOO_FEW_NODES");
        }
    }

    @Test
    void admitsOneOfTwoConcurrentMaintenanceRequests() throws Exception {
        Refusal refusal = submitConcurrently(OperationType.MAINTENANCE, List.of("node-1"), List.of("node-2"));

        assertThat(refusal.listBlockerCodes()).containsOnly("TOO_FEW_COPIES");
        assertThat(refusal.listBlockingNodes()).contains("node-1", "node-2");
    }

    @Test
    void admitsOneOfTwoConcurrentDrains() throws Exception {
        Refusal refusal =
                submitConcurrently(OperationType.DRAIN, List.of("node-1", "node-2"), List.of("node-3", "node-4"));

        assertThat(refusal.listBlockerCodes()).contains("TOO_FEW_NODES");
    }

    @Test
    void refusesJustAfterAPeerHasDied() {
        cluster.processes().killProcess("node-2");
        Refusal maintenance = expectRefusal(OperationType.MAINTENANCE, "node-1");
        assertThat(maintenance.listBlockerCodes()).containsOnly("TOO_FEW_COPIES");
        assertThat(maintenance.listBlockingNodes()).contains("node-2");

        // A draining node keeps serving, so a drain is unsafe only with both of its peers dead.
        cluster.processes().killProcess("node-3");
        for (OperationType type : List.of(OperationType.DRAIN, OperationType.RETIRE)) {
            Refusal refusal = expectRefusal(type, "node-1");
            assertThat(refusal.listBlockerCodes()).contains("TOO_FEW_COPIES");
            assertThat(refusal.listBlockingNodes()).contains("node-2", "node-3");
        }

        assertThat(cluster.admin().listNodes()).allMatch(node -> node.health() == NodeHealth.UP);
        cluster.processes().startAll();
    }

    /** Submits two requests, each safe by itself, through two members. Resumes the admitted one's nodes afterwards. */
    private Refusal submitConcurrently(OperationType type, List<String> firstNodes, List<String> secondNodes)
            throws Exception {
        var barrier = new CyclicBarrier(2);
        List<Callable<Optional<OperationStatus>>> submissions = new ArrayList<>();
        for (List<String> nodes : List.of(firstNodes, secondNodes)) {
            AdminClient member =
                    fixture.addResource(cluster.processes().createMemberClient("ledger-" + (submissions.size() + 1)));
            OperationRequest request = OperationRequest.of(type, nodes);
            member.previewOperation(request);
            submissions.add(() -> {
                barrier.await();
                return submitRequest(member, request);
            });
        }
        List<OperationStatus> admitted = new ArrayList<>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Optional<OperationStatus>> result : executor.invokeAll(submissions)) {
                result.get().ifPresent(admitted::add);
            }
        }
        assertThat(admitted).hasSize(1);
        cluster.waitUntilDone(admitted.getFirst());
        Refusal refusal = refusals.element();
        List<String> admittedNodes = refusal.request().nodes().equals(firstNodes) ? secondNodes : firstNodes;
        cluster.admin().runOperation(OperationType.RESUME, admittedNodes, TIMEOUT);
        return refusal;
    }

    private Refusal expectRefusal(OperationType type, String... nodeNames) {
        assertThat(submitRequest(cluster.admin(), OperationRequest.of(type, List.of(nodeNames))))
                .isEmpty();
        return List.copyOf(refusals).getLast();
    }

    /** Returns the operation if it is admitted, and otherwise records the refusal. */
    private Optional<OperationStatus> submitRequest(AdminClient admin, OperationRequest request) {
        String idempotencyKey = UUID.randomUUID().toString();
        long epoch = cluster.observer().getLatestMap().epoch();
        try {
            return Optional.of(admin.submitOperation(request, idempotencyKey));
        } catch (AdminException e) {
            assertThat(e.getCode()).as(e.getMessage()).isEqualTo(AdminException.UNSAFE);
            refusals.add(new Refusal(
                    request, idempotencyKey, AdminJson.parseDocument(e.getBody(), OperationStatus.class), epoch));
            return Optional.empty();
        }
    }
}
