package io.epochstore.ledger.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.ledger.raft.ratis.RatisTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which epochs beyond its log stop a ledger. */
@Execution(ExecutionMode.CONCURRENT)
class FalseEpochTest {
    private static final long IMPLAUSIBLE_OFFSET = 1_000_000;

    @TempDir
    Path directory;

    @Test
    void decidesAndRestartsAlthoughOneNodeKeepsReportingAFalseEpoch() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNodes(4).getFirst();
            node.setReportedEpochOffset(IMPLAUSIBLE_OFFSET);
            node.setAnsweredEpochOffset(IMPLAUSIBLE_OFFSET);
            ledger.startNode("node-5");
            ledger.setScrubRate(1, 1);

            ledger.stopMembers(1, 2, 3);
            ledger.startMembers(1, 2);

            ledger.setScrubRate(1, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysStoppedByAPlausibleEpochThatOneNodeHasConfirmedBeforeItsSilence(boolean stopsLeader) throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNodes(3).getFirst();
            int leader = ledger.findLeader(1);
            node.setAnsweredEpochOffset(5);
            node.setReportedEpochOffset(5);
            assertStopped(ledger, 1, 2, 3);
            for (int member : stopsLeader ? List.of(1, 2, 3) : List.<Integer>of()) {
                TestLedger.waitUntil(
                        () -> assertThat(getConfirmedEpoch(ledger, member)).isPositive());
            }

            node.setReachable(false);

            assertStopped(ledger, 1, 2, 3);
            if (stopsLeader) {
                ledger.stopMembers(leader);
                assertStopped(
                        ledger,
                        IntStream.of(1, 2, 3).filter(member -> member != leader).toArray());
            }
        }
    }

    @Test
    void statusOfEveryMemberNamesTheOnlyNodeThatConfirmsAnEpoch() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNodes(3).getFirst();

            node.setAnsweredEpochOffset(5);
            node.setReportedEpochOffset(5);

            for (int member : List.of(1, 2, 3)) {
                TestLedger.waitUntil(() -> assertThat(ledger.sendRequest(member, "GET", "/v1/cluster", "")
                                .requireStatus(200)
                                .toString())
                        .contains("LEDGER_NOT_READY", "node-1 is faulty: stop it"));
            }
        }
    }

    @Test
    void staysStoppedByAnyEpochThatTwoNodesConfirm() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(5).subList(0, 2);

            nodes.forEach(node -> node.setAnsweredEpochOffset(IMPLAUSIBLE_OFFSET));
            nodes.forEach(node -> node.setReportedEpochOffset(IMPLAUSIBLE_OFFSET));

            assertStopped(ledger, 1, 2, 3);
        }
    }

    /** Any of {@code members} may lead. The change is retried for 3 s, which is time for several verifications. */
    private static void assertStopped(TestLedger ledger, int... members) {
        TestLedger.waitUntil(() -> assertThat(
                        IntStream.of(members).mapToObj(member -> ledger.sendRequest(member, "GET", "/readyz", "")))
                .anySatisfy(reply -> assertThat(
                                reply.requireStatus(503).get("message").asString())
                        .contains("a storage node holds epoch=")));
        assertThat(ledger.sendRequest(members[0], "PATCH", "/v1/settings", "{'scrub_rate': '1B'}")
                        .status())
                .isEqualTo(503);
    }

    private static long getConfirmedEpoch(TestLedger ledger, int member) throws ReflectiveOperationException {
        Object claimCheck = RatisTypes.readField(MemberDivergenceTest.getMember(ledger, member), "epochClaims");
        return (Long) RatisTypes.readField(claimCheck, "confirmedEpoch");
    }
}
