package io.epochstore.ledger.state;

import static io.epochstore.core.version.ProcessVersion.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("version5")
class VersionCommitTest {
    private static final int NEXT_VERSION = CURRENT.maxVersion() + 1;

    private final LedgerFixture fixture = LedgerFixture.createCluster(4, 4);

    @BeforeEach
    void upgradeThreeNodes() {
        List.of("node-1", "node-2", "node-3")
                .forEach(name -> restartNode(name, new ProcessVersion("next", CURRENT.maxVersion(), NEXT_VERSION)));
        fixture.runUntilIdle();
    }

    @Test
    void stoppedNodeOfAnOlderReleasePreventsTheCommit() {
        fixture.setHealth(NodeHealth.DOWN, "node-4");

        assertRejected(NEXT_VERSION, CURRENT + " runs on node-4");
    }

    @Test
    void committedVersionNeverFallsAndItsRepeatMakesNoEpoch() {
        LedgerState oldState = fixture.getState();

        assertThat(commitVersion(CURRENT.maxVersion())).isEqualTo(Outcome.APPLIED);
        assertThat(fixture.getState()).isEqualTo(oldState);
        assertRejected(1, "irreversible");
    }

    @Test
    void memberThatLacksTheVersionStopsInsteadOfApplyingItsCommit() {
        fixture.runOperation(OperationType.RETIRE, "node-4");

        assertThatThrownBy(() -> commitVersion(NEXT_VERSION))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("committed version " + NEXT_VERSION, CURRENT.toString());
    }

    @Test
    void nodeThatLacksTheCommittedVersionIsRefusedWithBothVersions() {
        var version = new ProcessVersion("later", NEXT_VERSION, NEXT_VERSION);

        assertThat(restartNode("node-4", version)).isInstanceOfSatisfying(Response.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.REGISTRATION_REFUSED);
            assertThat(failure.message()).contains("committed version " + CURRENT.maxVersion(), version.toString());
        });
    }

    private void assertRejected(int version, String expectedText) {
        LedgerState oldState = fixture.getState();
        assertThat(commitVersion(version))
                .isInstanceOfSatisfying(
                        Outcome.Rejected.class,
                        rejection -> assertThat(rejection.message()).endsWith(expectedText));
        assertThat(fixture.getState()).isEqualTo(oldState);
    }

    private Outcome commitVersion(int version) {
        return fixture.applyCommand(new Command.CommitVersion(0, version, "alice", ""));
    }

    private Response restartNode(String name, ProcessVersion version) {
        NodeInfo node = fixture.getNode(name);
        return fixture.registerNode(new LedgerRequest.Register(
                LedgerFixture.CLUSTER_ID, node.profile(), node.storeId(), fixture.createId(), 0, version, List.of()));
    }
}
