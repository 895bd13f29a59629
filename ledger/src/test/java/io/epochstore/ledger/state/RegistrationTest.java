package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.Register;
import io.epochstore.core.message.Response;
import io.epochstore.ledger.LedgerFixture;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** P1. */
class RegistrationTest {
    private final LedgerFixture fixture = LedgerFixture.createCluster(4, 4);

    @Test
    void batchMakesOneEpochThatIsEachNodesIncarnation() {
        long expectedEpoch = fixture.getState().getEpoch() + 1;

        List<String> names = fixture.registerNodes(5, 4);

        assertThat(fixture.getState().getEpoch()).isEqualTo(expectedEpoch);
        assertThat(names.stream().map(fixture::getNode))
                .allMatch(node -> node.incarnation() == expectedEpoch && node.state() == NodeState.PENDING);
        assertThat(fixture.getState().recentHistory().getLast().nodes()).isEqualTo(names);
    }

    @Test
    void repeatGetsTheSameIncarnationWithoutAnEpoch() {
        Register request = fixture.createRegister("rack-0", "host", 1);
        Response first = fixture.registerNode(request);
        long expectedEpoch = fixture.getState().getEpoch();

        assertThat(fixture.registerNode(request)).isEqualTo(first);
        assertThat(fixture.getState().getEpoch()).isEqualTo(expectedEpoch);
    }

    @Test
    void restartClearsSyncedEpochAndSupersedesTheSet() {
        String name = fixture.getMemberName(0, 0);
        ReplicaSet oldSet = fixture.getMap().getAssignment(0).current();

        fixture.restartNode(name);

        Assignment assignment = fixture.getMap().getAssignment(0);
        NodeInfo node = fixture.getNode(name);
        assertThat(assignment.isFullHolder(node.id())).isFalse();
        assertThat(assignment.current().listNodeIds()).isEqualTo(oldSet.listNodeIds());
        assertThat(assignment.current().startEpoch()).isEqualTo(node.incarnation());
        assertThat(assignment.previous())
                .singleElement()
                .matches(set -> node.hasRestartedSince(set) && !node.isLostTo(set));
    }

    @Test
    void newStoreIdIsLostToEarlierSetsOnly() {
        String name = fixture.getMemberName(0, 0);

        fixture.restartNode(name, fixture.createId());

        Assignment assignment = fixture.getMap().getAssignment(0);
        assertThat(fixture.getNode(name).isLostTo(assignment.previous().getFirst()))
                .isTrue();
        assertThat(fixture.getNode(name).isLostTo(assignment.current())).isFalse();
    }

    @Test
    void refusesRetiredDirectoryAndAcceptsItsNameWithANewOne() {
        NodeInfo retired = fixture.getNode("node-1");
        fixture.runOperation(OperationType.RETIRE, "node-1");

        assertFailure(fixture.restartNode("node-1"), ErrorCode.RETIRED, "retired");
        fixture.restartNode("node-1", fixture.createId());

        assertThat(fixture.getNode("node-1").id()).isGreaterThan(retired.id());
        assertThat(fixture.getNode("node-1").state()).isEqualTo(NodeState.PENDING);
    }

    @Test
    void refusesForeignDirectoriesAndInvalidProfiles() {
        NodeInfo node = fixture.getNode("node-1");
        LedgerState expectedState = fixture.getState();
        UUID startId = fixture.createId();

        assertFailure(
                fixture.registerNode(new Register(fixture.createId(), node.profile(), node.storeId(), startId, 0)),
                ErrorCode.WRONG_TARGET,
                "clusterId");
        assertFailure(
                fixture.registerNode(
                        new Register(LedgerFixture.CLUSTER_ID, node.profile(), node.storeId(), startId, 999)),
                ErrorCode.UNAVAILABLE,
                "storedEpoch=999");
        assertFailure(
                fixture.restartNode("node-2", node.storeId()), ErrorCode.REGISTRATION_REFUSED, "belongs to node-1");
        assertFailure(
                fixture.registerNode(fixture.createRegister("rack", "host", 0)),
                ErrorCode.REGISTRATION_REFUSED,
                "capacityBytes=0");
        assertThat(fixture.getState()).isSameAs(expectedState);
    }

    @Test
    void oneBatchAcceptsOneStartOfANode() {
        NodeInfo node = fixture.getNode("node-1");
        List<Register> requests = Stream.generate(() ->
                        new Register(LedgerFixture.CLUSTER_ID, node.profile(), node.storeId(), fixture.createId(), 0))
                .limit(2)
                .toList();

        Outcome outcome = fixture.applyCommand(new Command.RegisterNodes(0, requests));

        assertThat(((Outcome.Registrations) outcome).responses())
                .hasExactlyElementsOfTypes(Response.Registered.class, Response.Failure.class);
    }

    private static void assertFailure(Response response, ErrorCode expectedCode, String expectedText) {
        assertThat(response).isInstanceOfSatisfying(Response.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(expectedCode);
            assertThat(failure.message()).contains(expectedText);
        });
    }
}
