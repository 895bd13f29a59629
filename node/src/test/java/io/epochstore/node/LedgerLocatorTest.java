package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerLocatorTest extends NodeTestBase {
    @Test
    void nodeThatMissedTheReplacementOfAllMembersLearnsThemFromAPeer() {
        network.isolate(getEndpoint(0));
        ledger.setMembers(
                IntStream.range(3, 6)
                        .mapToObj(index -> new Endpoint("ledger-" + index, "ledger", index))
                        .toList(),
                scheduler,
                network);
        scheduler.runFor(Duration.ofSeconds(3));
        ScriptedLedger.MEMBERS.forEach(network::isolate);

        network.reconnect(getEndpoint(0));
        scheduler.runFor(TIMEOUT);

        assertThat(call(0, new BlobRequest.GetFreshEpoch())).isEqualTo(new Response.FreshEpoch(ledger.getEpoch()));
    }
}
