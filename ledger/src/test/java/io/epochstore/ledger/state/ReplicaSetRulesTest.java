package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P4 and P7, on partition 0 of five nodes. */
class ReplicaSetRulesTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(5, 5);
    private final List<Integer> memberIds = getAssignment().current().listNodeIds();
    private final List<Integer> spareIds = IntStream.rangeClosed(1, 5)
            .boxed()
            .filter(id -> !memberIds.contains(id))
            .toList();

    @Test
    void oneEpochReplacesOneMember() {
        applyMoves(Map.of(), createMove(0, spareIds.get(0)), createMove(1, spareIds.get(1)));

        assertThat(getAssignment().current().listNodeIds())
                .containsExactly(spareIds.get(0), memberIds.get(1), memberIds.get(2));
    }

    @Test
    void nextReplacementWaitsForAMemberOfTheSupersededSet() {
        applyMoves(Map.of(), createMove(0, spareIds.get(0)));
        long swapEpoch = fixture.getState().getEpoch();
        Move second = createMove(1, spareIds.get(1));

        applyMoves(Map.of(spareIds.get(0), swapEpoch, memberIds.get(2), swapEpoch - 1), second);
        assertThat(fixture.getState().getEpoch()).isEqualTo(swapEpoch);

        applyMoves(Map.of(memberIds.get(0), swapEpoch), second);
        assertThat(getAssignment().current().contains(spareIds.get(1))).isTrue();
    }

    @Test
    void moveIsVoidOnceItsSetIsSupersededOrItsTargetIsDown() {
        Move staleMove = createMove(0, spareIds.get(0));
        fixture.restartNode(fixture.getMemberName(0, 1));
        fixture.setHealth(NodeHealth.DOWN, "node-" + spareIds.get(1));

        applyMoves(Map.of(), staleMove, createMove(0, spareIds.get(1)), createMove(0, memberIds.get(1)));

        assertThat(getAssignment().current().listNodeIds()).isEqualTo(memberIds);
    }

    @Test
    void setSettlesOnlyWhenAllThreeCurrentMembersHaveSynced() {
        applyMoves(Map.of(), createMove(0, spareIds.get(0)));
        long swapEpoch = fixture.getState().getEpoch();

        memberIds.forEach(id -> applyReport(id, swapEpoch));
        assertThat(getAssignment().isSettled()).isFalse();

        applyReport(spareIds.get(0), swapEpoch);
        assertThat(getAssignment().isSettled()).isTrue();
        assertThat(getAssignment().settledEpoch()).isEqualTo(fixture.getState().getEpoch());
        assertThat(getAssignment().isFullHolder(memberIds.get(0))).isFalse();
    }

    @Test
    void dropsReportsThatAreOutdatedUnassignedOrFromTheFuture() {
        int nodeId = memberIds.get(0);
        long oldIncarnation = fixture.getMap().getNode(nodeId).incarnation();
        fixture.restartNode("node-" + nodeId);
        long epoch = fixture.getState().getEpoch();

        applyReport(nodeId, oldIncarnation, 0, epoch);
        applyReport(nodeId, epoch, 0, epoch + 1);
        applyReport(nodeId, epoch, -1, epoch);
        applyReport(spareIds.get(0), epoch);

        assertThat(fixture.getState().getEpoch()).isEqualTo(epoch);
    }

    @Test
    void dropsReportFromBeforeTheLastSettle() {
        applyMoves(Map.of(), createMove(0, spareIds.get(0)));
        long firstEnd = fixture.getState().getEpoch();
        applyMoves(Map.of(memberIds.get(1), firstEnd), createMove(1, spareIds.get(1)));
        long secondEnd = fixture.getState().getEpoch();
        getAssignment().current().listNodeIds().forEach(id -> applyReport(id, firstEnd));
        assertThat(getAssignment().previous()).hasSize(1);

        applyReport(spareIds.get(1), secondEnd);

        assertThat(getAssignment().getSyncedEpoch(spareIds.get(1))).isEqualTo(firstEnd);
    }

    @Test
    void repeatedRestartsDoNotGrowThePreviousSets() {
        fixture.setHealth(NodeHealth.DOWN, fixture.getMemberName(0, 2));
        for (int count = 0; count < 6; count++) {
            fixture.restartNode(fixture.getMemberName(0, 0));
        }

        assertThat(getAssignment().previous())
                .extracting(set -> set.hasMark(memberIds.get(2), ReplicaSet.Mark.NEVER_LIVE))
                .containsExactly(false, true);
    }

    @Test
    void keepsSetsWhoseRestartedMembersDiffer() {
        fixture.restartNode(fixture.getMemberName(0, 0));
        fixture.restartNode(fixture.getMemberName(0, 1));

        assertThat(getAssignment().previous()).hasSize(2);
    }

    @Test
    void healthDecisionIsVoidAfterTheNodeRegistersAgain() {
        NavigableMap<Integer, Long> incarnations =
                new TreeMap<>(Map.of(1, fixture.getNode("node-1").incarnation()));
        fixture.restartNode("node-1");

        fixture.applyCommand(new Command.ChangeHealth(0, NodeHealth.DOWN, incarnations, "silent"));

        assertThat(fixture.getNode("node-1").health()).isEqualTo(NodeHealth.UP);
    }

    private Assignment getAssignment() {
        return fixture.getMap().getAssignment(0);
    }

    private Move createMove(int slot, int nodeId) {
        return new Move(Move.Kind.REBALANCE, 0, getAssignment().current().startEpoch(), slot, nodeId);
    }

    private void applyMoves(Map<Integer, Long> adoptedEpochs, Move... moves) {
        fixture.applyCommand(new Command.ApplyMoves(0, List.of(moves), new TreeMap<>(adoptedEpochs)));
    }

    private void applyReport(int nodeId, long epoch) {
        applyReport(nodeId, fixture.getMap().getNode(nodeId).incarnation(), 0, epoch);
    }

    private void applyReport(int nodeId, long incarnation, int partition, long epoch) {
        List<LedgerRequest.SyncReport> reports = List.of(new LedgerRequest.SyncReport(partition, epoch));
        fixture.applyCommand(
                new Command.ApplyReports(0, List.of(new Command.NodeReports(nodeId, incarnation, reports, List.of()))));
    }
}
