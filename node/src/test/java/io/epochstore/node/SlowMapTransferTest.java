package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 0 hears of an epoch whose update takes 1.5 s to reach it. */
class SlowMapTransferTest extends NodeTestBase {
    private Duration updateDelay = Duration.ZERO;
    private boolean reportsProgress;
    private int fetchCount;

    @Test
    void nodeRepeatsNoFetchWhileAnUpdateIsArriving() {
        reportsProgress = true;

        deliverNextEpoch();

        assertThat(fetchCount).isLessThanOrEqualTo(1);
    }

    @Test
    void nodeRepeatsTheFetchWhileTheConnectionIsIdle() {
        deliverNextEpoch();

        assertThat(fetchCount).isGreaterThan(3);
    }

    @Override
    protected Transport wrapTransport(SimulatedTransport transport, SimulatedLoop loop) {
        return transport.getEndpoint().equals(getEndpoint(0)) ? new SlowTransport(transport, loop) : transport;
    }

    private void deliverNextEpoch() {
        updateDelay = Duration.ofMillis(1500);
        fetchCount = 0;
        ledger.publishNode(ledger.getMap().getNode(1));
        call(0, new Request.AnnounceMap(ledger.getEpoch(), ScriptedLedger.MEMBERS.getFirst()));
        waitUntil(() -> nodes.getFirst().getReportedEpoch() == ledger.getEpoch());
    }

    private final class SlowTransport implements Transport {
        private final Transport transport;
        private final SimulatedLoop loop;
        private final List<Endpoint> respondingMembers = new ArrayList<>();

        SlowTransport(Transport transport, SimulatedLoop loop) {
            this.transport = transport;
            this.loop = loop;
        }

        @Override
        public void sendRequest(
                Endpoint target, Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
            fetchCount += request instanceof GetMap getMap && getMap.waitMillis() == 0 ? 1 : 0;
            transport.sendRequest(target, lane, request, timeoutNanos, response -> {
                if (response instanceof MapUpdate update && !update.deltas().isEmpty()) {
                    respondingMembers.add(target);
                    loop.schedule(updateDelay.toNanos(), () -> {
                        respondingMembers.remove(target);
                        handler.accept(response);
                    });
                } else {
                    handler.accept(response);
                }
            });
        }

        @Override
        public long getProgressNanos(Endpoint target, Lane lane, long sendNanos) {
            return reportsProgress && respondingMembers.contains(target) ? loop.readNanos() : sendNanos;
        }
    }
}
