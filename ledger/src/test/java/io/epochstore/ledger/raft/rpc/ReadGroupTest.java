package io.epochstore.ledger.raft.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.LedgerFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quorums of version 4, in which the nodes outside one machine suffice for a reader. */
class ReadGroupTest {
    /** Who answers for a node. */
    private enum Sender {
        NONE,
        REGISTERED,
        /** A process that holds the lock file of the registered one, which has therefore exited. */
        SUCCESSOR,
        /** Any other process, which may run on a copy of the disk beside the registered one. */
        OTHER
    }

    private final LedgerFixture fixture = new LedgerFixture(4, 1, 4);

    @ParameterizedTest
    @CsvSource({
        "'1 1 1', false",
        "'1 1 1', true",
        "'2 2 2', false",
        "'2 2 2', true",
        "'3 1 1', false",
        "'1 1 1 2', true"
    })
    void everyWriteQuorumSharesTwoNodesOrOneProcessWithEveryReadQuorum(String nodeCounts, boolean isLastNodeDown) {
        addMachines(Stream.of(nodeCounts.split(" ")).mapToInt(Integer::parseInt).toArray());
        int nodeCount = fixture.getMap().nodes().size();
        if (isLastNodeDown) {
            fixture.setHealth(NodeHealth.DOWN, "node-" + nodeCount);
        }
        WitnessSet set = getSet();
        List<List<Sender>> groups = listGroups(nodeCount);
        List<List<Sender>> writeQuorums = groups.stream()
                .filter(group -> set.isWriteQuorum(createAnswers(group), false))
                .toList();
        List<List<Sender>> readQuorums = groups.stream()
                .filter(group -> set.isReadQuorum(createAnswers(group)))
                .toList();

        assertThat(set.readGroups()).isNotEmpty();
        assertThat(writeQuorums).isNotEmpty();
        assertThat(writeQuorums)
                .allMatch(writers -> readQuorums.stream().allMatch(readers -> findsMark(writers, readers)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 12})
    void runningNodesOfTwoMachinesAreBothQuorums(int nodesPerMachine) {
        addMachines(nodesPerMachine, nodesPerMachine, nodesPerMachine);
        List<Response.Mark> answers = createAnswers(createGroup(Sender.REGISTERED, 2 * nodesPerMachine));

        assertThat(getSet().isReadQuorum(answers)).isTrue();
        assertThat(getSet().isWriteQuorum(answers, false)).isTrue();
    }

    @Test
    void restartedNodesOfTwoMachinesFindEveryMarkOnlyBesideAnEmptyNode() {
        addMachines(3, 3, 3);
        WitnessSet set = getSet();
        List<Response.Mark> answers = createAnswers(createGroup(Sender.OTHER, 6));

        assertThat(set.isReadQuorum(answers)).isFalse();
        assertThat(set.isReadQuorumWithEmptyNode(answers)).isTrue();
        assertThat(set.isReadQuorumWithEmptyNode(answers.subList(1, 6))).isFalse();
        assertThat(set.isWriteQuorum(answers, false)).isTrue();
        assertThat(set.isWriteQuorum(createAnswers(createGroup(Sender.REGISTERED, 3)), true))
                .isFalse();
    }

    @Test
    void restartedNodeStoresAMarkWithOneOtherIfItExcludesItsPredecessor() {
        addMachines(1, 1, 1);
        WitnessSet oldSet = getSet();
        assertThat(oldSet.isWriteQuorum(createAnswers(List.of(Sender.OTHER, Sender.REGISTERED)), false))
                .isFalse();
        assertThat(oldSet.isWriteQuorum(createAnswers(List.of(Sender.OTHER, Sender.OTHER)), true))
                .isTrue();
        List<Response.Mark> answers = new ArrayList<>(createAnswers(List.of(Sender.SUCCESSOR, Sender.REGISTERED)));
        assertThat(oldSet.isWriteQuorum(answers, false)).isTrue();

        fixture.restartNode("node-1");
        NodeInfo node = fixture.getNode("node-1");
        assertThat(getSet().isWriteQuorum(answers, false)).isFalse();
        UUID startId = fixture.getState().getNodeRecord(node.id()).startId();
        answers.set(0, new Response.Mark(node.storeId(), HighWaterMark.NONE, 1, 0, startId, 0));
        assertThat(getSet().isWriteQuorum(answers, false)).isTrue();
        assertThat(oldSet.isWriteQuorum(createAnswers(createGroup(Sender.REGISTERED, 2)), false))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3, 6, 3", "1, 3, 3", "1, 6, 0"})
    void groupsSixNodesByRackOrElseByHost(int rackCount, int hostCount, int expectedGroupCount) {
        for (int index = 0; index < 6; index++) {
            fixture.registerNode(fixture.createRegister(
                    "rack-" + index % rackCount, "host-" + index % hostCount, LedgerFixture.CAPACITY_BYTES));
        }

        assertThat(getSet().readGroups()).hasSize(expectedGroupCount);
    }

    @Test
    void hasNoGroupsWithTwoMachines() {
        addMachines(3, 3);
        assertThat(getSet().readGroups()).isEmpty();
    }

    /** A reader finds the mark on one of two nodes, or on a process that has run ever since it stored it. */
    private static boolean findsMark(List<Sender> writers, List<Sender> readers) {
        int sharedCount = 0;
        for (int index = 0; index < writers.size(); index++) {
            Sender writer = writers.get(index);
            Sender reader = readers.get(index);
            if (reader == Sender.REGISTERED && (writer == Sender.REGISTERED || writer == Sender.SUCCESSOR)) {
                return true;
            }
            sharedCount += writer != Sender.NONE && reader != Sender.NONE ? 1 : 0;
        }
        return sharedCount >= 2;
    }

    private void addMachines(int... nodeCounts) {
        for (int machine = 0; machine < nodeCounts.length; machine++) {
            for (int count = 0; count < nodeCounts[machine]; count++) {
                fixture.registerNode(
                        fixture.createRegister("rack-" + machine, "host-" + machine, LedgerFixture.CAPACITY_BYTES));
            }
        }
    }

    private WitnessSet getSet() {
        return WitnessSet.fromState(fixture.getState());
    }

    private static List<Sender> createGroup(Sender sender, int nodeCount) {
        return Stream.generate(() -> sender).limit(nodeCount).toList();
    }

    private static List<List<Sender>> listGroups(int nodeCount) {
        return IntStream.range(0, 1 << (2 * nodeCount))
                .mapToObj(bits -> IntStream.range(0, nodeCount)
                        .mapToObj(index -> Sender.values()[bits >> (2 * index) & 3])
                        .toList())
                .toList();
    }

    /** Returns the answers of the first nodes, one for each of {@code senders}. */
    private List<Response.Mark> createAnswers(List<Sender> senders) {
        List<Response.Mark> answers = new ArrayList<>();
        for (int index = 0; index < senders.size(); index++) {
            NodeInfo node = fixture.getNode("node-" + (index + 1));
            Sender sender = senders.get(index);
            if (sender != Sender.NONE) {
                answers.add(new Response.Mark(
                        node.storeId(),
                        HighWaterMark.NONE,
                        1,
                        sender == Sender.REGISTERED ? node.incarnation() : 0,
                        null,
                        sender == Sender.SUCCESSOR ? node.incarnation() : 0));
            }
        }
        return answers;
    }
}
