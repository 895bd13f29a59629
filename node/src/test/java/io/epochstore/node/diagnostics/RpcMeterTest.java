package io.epochstore.node.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.LoadEstimate;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RpcMeterTest {
    private static final ClientIdentity CLIENT = new ClientIdentity("rpc", "10.0.0.1", "pid 1");
    private static final Digest DIGEST = Digest.compute(new byte[100]);
    private static final Duration QUEUEING_DELAY = Duration.ofMillis(400);
    private static final Duration SERVICE_TIME = Duration.ofMillis(10);

    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop = scheduler.createLoop();
    private final LoadMeter load = new LoadMeter(() -> 0.5);
    private final RpcMeter meter = new RpcMeter(loop, load);

    @Test
    void countsContentInBothDirections() {
        serveRequest(CLIENT, new BlobRequest.Forward(1, new BlobRequest.Put(1, DIGEST, new byte[100])), Response.DONE);
        serveRequest(CLIENT, new BlobRequest.Read(1, DIGEST, 0, 1000), new Response.Content(1, 100, new byte[100]));

        assertThat(load.closeWindow(8).blobs())
                .containsExactly(new NodeDiagnostics.BlobLoad(DIGEST, new LoadEstimate(2, 200, 0)));
    }

    @Test
    void gatewayRequestsCountForLatencyOnly() {
        for (int index = 0; index < 3; index++) {
            serveRequest(null, new BlobRequest.Put(1, DIGEST, new byte[100]), new Response.Stored(1, false));
        }

        NodeDiagnostics.Latency latency = meter.closeWindow();

        assertThat(load.closeWindow(8).total()).isEqualTo(LoadEstimate.ZERO);
        assertThat(latency.clientP99Micros()).isCloseTo(410_000, withinPercentage(10));
        assertThat(latency.writeMedianMicros()).isCloseTo(10_000, withinPercentage(10));
        assertThat(latency.readMedianMicros()).isZero();
        assertThat(meter.closeWindow()).isEqualTo(new NodeDiagnostics.Latency(0, 0, 0));
    }

    private void serveRequest(@Nullable ClientIdentity client, Request request, Response response) {
        List<Response> sentResponses = new ArrayList<>();
        Consumer<Response> responder =
                meter.observeRequest(client, request, loop.readNanos() - QUEUEING_DELAY.toNanos(), sentResponses::add);
        scheduler.runFor(SERVICE_TIME);
        responder.accept(response);
        assertThat(sentResponses).containsExactly(response);
    }
}
