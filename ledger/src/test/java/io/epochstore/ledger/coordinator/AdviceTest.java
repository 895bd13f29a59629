package io.epochstore.ledger.coordinator;

import static io.epochstore.ledger.coordinator.CoordinatorFixture.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.AdvisedRequest;
import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.LedgerFixture;
import io.epochstore.ledger.coordinator.CoordinatorFixture.FakeNode;
import io.epochstore.ledger.state.OperationRequest;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Six nodes in three racks; node-1 and node-4 share one. */
class AdviceTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 3);

    @Test
    void advisedRetireOfADeadNodeIsAccepted() {
        fixture.killNodes("node-1");

        followAdvice("NODE_DOWN", "epochstore node retire node-1");

        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    @Test
    void advisedRetireOfADeadRackIsAccepted() {
        fixture.killNodes("node-1", "node-4");

        followAdvice("MASS_FAILURE", "epochstore node retire node-1 node-4");
    }

    @Test
    void massFailureAdvisesARetireOnlyOnceItWouldBeAccepted() {
        fixture.killNodes("node-1", "node-2", "node-3");
        assertThat(fixture.getCheck("MASS_FAILURE").advice()).contains("cannot be retired now (TOO_FEW_COPIES)");
        assertThat(fixture.getCheck("MASS_FAILURE").request()).isNull();

        followAdvice("NO_COVER", "epochstore node declare-loss node-1 node-2 node-3");
        followAdvice("NODE_FAILED", "epochstore node retire node-1 node-2 node-3");

        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    @Test
    void deathOfANodeAsItsPeerCrashesNeedsOnlyTheAdvisedDeclaration() {
        fixture.nodes.get("node-1").setRunning(false);
        fixture.restartNode("node-2");
        fixture.killNodes("node-1");
        assertThat(fixture.getCheck("NODE_DOWN").request()).isNull();

        followAdvice("NO_COVER", "epochstore node declare-loss node-1");

        assertThat(fixture.listCheckCodes()).containsExactly("NODE_FAILED");
    }

    @Test
    void nodeThatCannotRegisterWithTooFewPeersIsAdvisedTheirDeclaration() {
        fixture.killNodes("node-3", "node-4", "node-5", "node-6");
        fixture.nodes.get("node-1").registration = null;
        fixture.runSeconds(20);

        assertThat(fixture.getCheck("NO_COVER").advice()).contains("[node-1] run, but cannot register");
        followAdvice("NO_COVER", "epochstore node declare-loss node-3 node-4 node-5 node-6");
    }

    @Test
    void unregisteredNodeWithEnoughPeersIsAdvisedNoDeclaration() {
        fixture.killNodes("node-4", "node-5", "node-6");
        fixture.nodes.get("node-1").registration = null;
        fixture.runSeconds(20);

        assertThat(fixture.getCheck("NO_COVER").advice()).contains("[node-1] still run with their data");
        assertThat(fixture.getCheck("NO_COVER").request()).isNull();
    }

    /** With one answering node, the leader refuses a declaration that omits node-7, although no cover waits for it. */
    @Test
    void declarationIsAdvisedForAllSilentNodesIfOnlyOneNodeAnswers() {
        fixture.startNodes(1);
        CoordinatorFixture.getValue(fixture.submitOperation(OperationType.ADD, false, "node-7"));
        fixture.runOperation(OperationType.DRAIN, "node-7");
        fixture.killNodes("node-2", "node-3", "node-4", "node-5", "node-6", "node-7");

        assertThat(fixture.getCheck("NO_COVER").nodes()).doesNotContain("node-7");
        followAdvice("NO_COVER", "epochstore node declare-loss node-2 node-3 node-4 node-5 node-6 node-7");
    }

    @Test
    void nodesThatAreRefusedForTheirVersionAreNotAdvisedLost() {
        String message = "the peer runs version 1, and this process version 2";
        List<String> names = List.of("node-1", "node-2", "node-3");
        names.forEach(name ->
                fixture.nodes.get(name).refusal = new Response.Failure(ErrorCode.INCOMPATIBLE_VERSION, message));

        fixture.killNodes(names.toArray(String[]::new));

        assertThat(fixture.getCheck("INCOMPATIBLE_VERSION").advice()).contains(message);
        assertThat(fixture.getCheck("NO_COVER").nodes()).isEqualTo(names);
        assertNoOperationIsAdvised();
    }

    @Test
    void unreachableNodesThatSendHeartbeatsAreNotAdvisedLost() {
        fixture.nodes.get("node-1").isReachable = false;
        fixture.nodes.get("node-2").isReachable = false;

        fixture.runSeconds(20);

        assertThat(fixture.listCheckCodes()).contains("NO_COVER");
        assertNoOperationIsAdvised();
    }

    @Test
    void nodesThatLostRecordsFailACheckUntilTheAdvisedDeclaration() {
        List<String> names = fixture.getState()
                .map()
                .listNames(fixture.getState().map().getAssignment(0).current().listNodeIds().stream()
                        .sorted()
                        .toList());
        names.forEach(name -> restartWithLostRecords(fixture.nodes.get(name)));
        fixture.runSeconds(5);
        assertThat(fixture.getCheck("RECORDS_LOST").nodes()).isEqualTo(names);

        followAdvice("NO_COVER", "epochstore node declare-loss " + String.join(" ", names));

        assertThat(fixture.listCheckCodes()).isEmpty();
    }

    @Test
    void advisedDeclarationOfAnUnavailableBlobIsAccepted() {
        Digest digest = Digest.compute(new byte[1]);
        fixture.nodes.get("node-1").unavailableDigests = List.of(digest);
        fixture.runSeconds(1);

        followAdvice("BLOBS_UNAVAILABLE", "epochstore node declare-loss --digest " + digest);
    }

    @Test
    void commandQuotesNamesForTheShell() {
        var request = new AdvisedRequest(OperationType.RETIRE, List.of("-a", "b; c", "d'e"), List.of());

        assertThat(request.formatCommand()).isEqualTo("epochstore node retire -- -a 'b; c' 'd'\\''e'");
    }

    private void restartWithLostRecords(FakeNode node) {
        node.registration = null;
        fixture.coordinator.handleRequest(
                new LedgerRequest.Register(
                        LedgerFixture.CLUSTER_ID,
                        node.profile,
                        node.storeId,
                        new UUID(2, 2),
                        0,
                        ProcessVersion.CURRENT,
                        List.of(0)),
                response -> node.registration = (Response.Registered) response);
    }

    private void followAdvice(String code, String expectedCommand) {
        HealthCheck check = fixture.getCheck(code);
        assertThat(check.advice()).contains("`" + expectedCommand + "`");
        AdvisedRequest advised = check.request();
        var request = new OperationRequest(advised.type(), advised.nodes(), advised.digests(), "alice", "", null, null);

        OperationStatus view = getValue(fixture.<AdminResult<OperationStatus>>awaitResult(
                callback -> fixture.coordinator.getAdmin().submitOperation(request, false, callback)));

        assertThat(view.state()).isNotEqualTo(OperationState.REFUSED);
        fixture.runSeconds(15);
    }

    private void assertNoOperationIsAdvised() {
        assertThat(fixture.describeCluster().checks()).allSatisfy(check -> {
            assertThat(check.advice()).doesNotContain("declare");
            assertThat(check.request()).isNull();
        });
    }
}
