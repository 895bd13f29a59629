package io.epochstore.ledger.raft.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.LedgerFixture;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The quorums of three nodes, of which the last is {@code DOWN}. */
class WitnessSetTest {
    private static final long INCARNATION = 7;
    private static final List<UUID> STORE_IDS = List.of(new UUID(0, 1), new UUID(0, 2), new UUID(0, 3));
    private static final WitnessSet SET = new WitnessSet(
            STORE_IDS,
            STORE_IDS.stream()
                    .limit(2)
                    .map(storeId -> new WitnessSet.Incarnation(storeId, INCARNATION, null))
                    .toList(),
            List.of());

    @Test
    void everyWriteQuorumSharesTwoNodesOrOneRegisteredProcessWithEveryReadQuorum() {
        List<List<Response.Mark>> groups = listAllGroups();
        List<List<Response.Mark>> writeQuorums =
                groups.stream().filter(group -> SET.isWriteQuorum(group, false)).toList();
        List<List<Response.Mark>> readQuorums =
                groups.stream().filter(SET::isReadQuorum).toList();

        assertThat(writeQuorums).hasSize(16);
        assertThat(readQuorums).hasSize(9);
        for (List<Response.Mark> writers : writeQuorums) {
            List<Response.Mark> registeredWriters = writers.stream()
                    .filter(answer -> answer.incarnation() == INCARNATION)
                    .toList();
            var writerSet =
                    new WitnessSet(writers.stream().map(Response.Mark::storeId).toList());
            assertThat(readQuorums)
                    .as("the read quorums for %s", writers)
                    .allMatch(readers -> writerSet.countResponders(readers) >= 2
                            || !Collections.disjoint(registeredWriters, readers));
        }
    }

    @ParameterizedTest
    @CsvSource({"2, false, 4", "2, true, 4", "3, false, 3", "3, true, 3"})
    void omitsADownNodeThatIsPendingOrDrainedFromVersion3(int clusterVersion, boolean isDrained, int expectedCount) {
        LedgerFixture fixture = new LedgerFixture(4, 1, clusterVersion);
        fixture.addNodes(fixture.registerNodes(3, 3));
        List<String> spareNames = fixture.registerNodes(1, 3);
        if (isDrained) {
            fixture.addNodes(spareNames);
            fixture.runOperation(OperationType.DRAIN, spareNames.getFirst());
        }
        assertThat(WitnessSet.fromState(fixture.getState()).storeIds()).hasSize(4);

        fixture.setHealth(NodeHealth.DOWN, spareNames.getFirst());
        assertThat(WitnessSet.fromState(fixture.getState()).storeIds()).hasSize(expectedCount);

        fixture.setHealth(NodeHealth.DOWN, "node-1");
        assertThat(WitnessSet.fromState(fixture.getState()).storeIds()).hasSize(expectedCount);
    }

    /** Each node is silent, or answers from its registered process or from another one. */
    private static List<List<Response.Mark>> listAllGroups() {
        return IntStream.range(0, 27)
                .mapToObj(number -> List.of(number % 3, number / 3 % 3, number / 9))
                .map(choices -> IntStream.range(0, 3)
                        .filter(node -> choices.get(node) > 0)
                        .mapToObj(node -> new Response.Mark(
                                STORE_IDS.get(node), HighWaterMark.NONE, 1, choices.get(node) == 1 ? INCARNATION : 0))
                        .toList())
                .toList();
    }
}
