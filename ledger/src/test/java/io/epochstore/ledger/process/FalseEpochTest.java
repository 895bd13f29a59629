package io.epochstore.ledger.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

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

    @Test
    void staysStoppedByAPlausibleEpochThatOneNodeHasConfirmedBeforeItsSilence() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNodes(3).getFirst();
            int leader = ledger.findLeader(1);
            node.setAnsweredEpochOffset(5);
            node.setReportedEpochOffset(5);
            assertStopped(ledger, leader);

            node.setReachable(false);

            assertStopped(ledger, leader);
        }
    }

    @Test
    void staysStoppedByAnyEpochThatTwoNodesConfirm() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            List<StubNode> nodes = ledger.startNodes(5).subList(0, 2);
            int leader = ledger.findLeader(1);

            nodes.forEach(node -> node.setAnsweredEpochOffset(IMPLAUSIBLE_OFFSET));
            nodes.forEach(node -> node.setReportedEpochOffset(IMPLAUSIBLE_OFFSET));

            assertStopped(ledger, leader);
        }
    }

    /** The change is retried for 3 s, which is time for several verifications. */
    private static void assertStopped(TestLedger ledger, int leader) {
        ledger.waitForObstacle(leader, "a storage node holds epoch=");
        assertThat(ledger.sendRequest(leader, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}")
                        .status())
                .isEqualTo(503);
    }
}
