package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P9: the lowest epoch at which an answer lets its node acknowledge. */
class ProbeResponderTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(4, 4);

    @Test
    void nodeInServiceMayFinishWritesOfEarlierEpochs() {
        assertThat(sendProbe(fixture.nodes.get("node-1").registration.nodeId()).minWriteEpoch())
                .isZero();
    }

    @Test
    void retiredOrUnknownNodeMayAcknowledgeInNoEarlierEpoch() {
        int retiredId = fixture.nodes.get("node-1").registration.nodeId();
        fixture.runOperation(OperationType.RETIRE, "node-1");

        for (int nodeId : List.of(retiredId, 99)) {
            Response.ProbeAck answer = sendProbe(nodeId);
            assertThat(answer.minWriteEpoch()).isPositive().isEqualTo(answer.epoch());
        }
    }

    private Response.ProbeAck sendProbe(int nodeId) {
        List<Response> responses = new ArrayList<>();
        fixture.coordinator.handleRequest(new LedgerRequest.ProbeMajority(nodeId), responses::add);
        return (Response.ProbeAck) responses.getFirst();
    }
}
