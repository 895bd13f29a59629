package io.epochstore.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.bench.Fixtures;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.KnownBlob;
import io.epochstore.bench.workload.Action;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.ReportRule;
import io.epochstore.core.map.SyncedEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** All blobs are in partition 0, on nodes 0 to 2. Faults last from 10 s to 20 s, and operations for 1 s. */
class FailurePolicyTest {
    private static final KnownBlob PRELOADED = new KnownBlob(new Digest(0, 0, 0, 1), 1, Long.MIN_VALUE);
    private static final KnownBlob ABSENT = new KnownBlob(new Digest(0, 0, 0, 2), -1, 0);

    private MapTimeline maps = new MapTimeline(Fixtures.createMap(1, 6, 0));
    private final List<Fault> faults = new ArrayList<>();

    @Test
    void permitsNothingForOneCrashAndAnElection() {
        addFault(Action.KILL, Set.of(), "node-0", "node-4", "ledger-1");

        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 12)).isFalse();
        assertThat(isPermitted(OperationKind.GET, ABSENT, 12)).isFalse();
    }

    @Test
    void permitsOnlyWritesAndMissesWithoutMajorityUntilFiveSecondsLater() {
        addFault(Action.KILL, Set.of(), "ledger-1", "ledger-2");

        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 8)).isFalse();
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 9.5)).isTrue();
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 24.9)).isTrue();
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 25.1)).isFalse();
        for (OperationKind kind : List.of(OperationKind.GET, OperationKind.FIND_MISSING)) {
            assertThat(isPermitted(kind, ABSENT, 8)).isFalse();
            assertThat(isPermitted(kind, ABSENT, 12)).isTrue();
            assertThat(isPermitted(kind, ABSENT, 25.1)).isFalse();
            assertThat(isPermitted(kind, PRELOADED, 12)).isFalse();
        }
    }

    @Test
    void permitsUndecidedReadWithMemberDownAndNoMajority() {
        addFault(Action.KILL, Set.of(), "ledger-1", "ledger-2", "node-1");

        assertThat(isPermitted(OperationKind.GET, ABSENT, 12)).isTrue();
        assertThat(isPermitted(OperationKind.GET, PRELOADED, 12)).isFalse();
    }

    @Test
    void permitsOnlyMissesWhileARestartedFullHolderLacksACover() {
        ClusterMap map = Fixtures.createMap(1, 6, 0);
        NodeInfo node = map.getNode(1);
        var assignment = new Assignment(
                new ReplicaSet(0, 1, 2, 2, 0, 0),
                List.of(new ReplicaSet(0, 1, 2, 1, 2, 0)),
                List.of(new SyncedEpoch(1, ReportRule.UNCOVERED_SYNCED_EPOCH), new SyncedEpoch(2, 1)),
                List.of(),
                1);
        maps = new MapTimeline(new MapDelta(
                        2,
                        List.of(node.withIncarnation(node.profile(), node.storeId(), 2, 1)),
                        List.of(),
                        List.of(new MapDelta.Change(0, assignment)),
                        null,
                        null,
                        0)
                .applyTo(map));
        addFault(Action.KILL, Set.of(), "node-0");
        faults.add(new Fault(Action.KILL, Set.of("node-1"), Set.of(), 0, RunClock.toNanos(1)));

        assertThat(isPermitted(OperationKind.GET, ABSENT, 12)).isTrue();
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 12)).isFalse();
        assertThat(isPermitted(OperationKind.FIND_MISSING, PRELOADED, 12)).isFalse();
    }

    @Test
    void neverPermitsReadOfReachableCopy() {
        addFault(Action.PAUSE, Set.of(), "node-0", "node-1");

        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 12)).isTrue();
        assertThat(isPermitted(OperationKind.FIND_MISSING, PRELOADED, 12)).isTrue();
        assertThat(isPermitted(OperationKind.GET, PRELOADED, 12)).isFalse();
        addFault(Action.KILL, Set.of(), "node-2");
        assertThat(isPermitted(OperationKind.GET, PRELOADED, 12)).isTrue();
    }

    @Test
    void judgesPartitionFromSideOfClient() {
        addFault(Action.PARTITION, Set.of(7), "node-0", "ledger-1");
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 12)).isFalse();

        faults.clear();
        addFault(Action.PARTITION, Set.of(0), "node-0", "ledger-1");
        assertThat(isPermitted(OperationKind.PUT, PRELOADED, 12)).isTrue();
        assertThat(isPermitted(OperationKind.GET, PRELOADED, 12)).isFalse();
    }

    @Test
    void measuresTimeBelowTwoCopies() {
        addFault(Action.KILL, Set.of(), "node-0");
        assertThat(maps.computeSecondsBelowTwoCopies(faults, 0, RunClock.toNanos(60)))
                .isZero();

        faults.add(new Fault(Action.KILL, Set.of("node-1"), Set.of(), RunClock.toNanos(17), Fault.NEVER_ENDED));
        assertThat(maps.computeSecondsBelowTwoCopies(faults, 0, RunClock.toNanos(60)))
                .isEqualTo(3);
    }

    private void addFault(Action action, Set<Integer> instanceIndexes, String... names) {
        faults.add(new Fault(action, Set.of(names), instanceIndexes, RunClock.toNanos(10), RunClock.toNanos(20)));
    }

    private boolean isPermitted(OperationKind kind, KnownBlob blob, double startSeconds) {
        Verdict verdict = new Verdict(Verdict.Status.FAILED, "UNAVAILABLE", "", List.of(blob));
        return new FailurePolicy(faults, maps, Fixtures.LEDGER_NAMES, 3)
                .isPermitted(new FailedOperation(
                        kind, 0, RunClock.toNanos(startSeconds), RunClock.toNanos(startSeconds + 1), verdict));
    }
}
