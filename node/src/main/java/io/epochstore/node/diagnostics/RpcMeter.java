package io.epochstore.node.diagnostics;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.NodeDiagnostics;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestObserver;
import io.epochstore.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Samples the requests on the RPC port for their load and latency. Those of other nodes count for the latency only, since a
 * gateway has counted its clients' requests already. Confined to the replica's loop.
 */
public final class RpcMeter implements RequestObserver {
    private static final long MAX_MICROS = TimeUnit.SECONDS.toMicros(60);
    private static final int MIN_MEDIAN_REQUEST_COUNT = 3;

    private final EventLoop loop;
    private final LoadMeter load;
    private final Histogram clientMicros = new Histogram(MAX_MICROS, 1);
    private final Histogram readMicros = new Histogram(MAX_MICROS, 1);
    private final Histogram writeMicros = new Histogram(MAX_MICROS, 1);

    public RpcMeter(EventLoop loop, LoadMeter load) {
        this.loop = loop;
        this.load = load;
    }

    @Override
    public Consumer<Response> observeRequest(
            @Nullable ClientIdentity client, Request request, long sendNanos, Consumer<Response> responder) {
        if (client == null && !isSmall(request)) {
            return responder;
        }
        int requestBytes = getContentBytes(request);
        double probability = load.drawSample(
                1, request instanceof BlobRequest.Read read ? Math.max(0, read.maxLength()) : requestBytes);
        return probability == 0
                ? responder
                : createRecorder(probability, client, request, sendNanos).andThen(responder);
    }

    /** Starts a new window, and returns the last one's latency. */
    NodeDiagnostics.Latency closeWindow() {
        var latency = new NodeDiagnostics.Latency(
                clientMicros.getValueAtPercentile(99), computeMedian(readMicros), computeMedian(writeMicros));
        clientMicros.reset();
        readMicros.reset();
        writeMicros.reset();
        return latency;
    }

    /** The result does not refer to {@code request}, whose payload is only borrowed. */
    private Consumer<Response> createRecorder(
            double probability, @Nullable ClientIdentity client, Request request, long sendNanos) {
        long startNanos = loop.readNanos();
        Digest digest = findDigest(request);
        int requestBytes = getContentBytes(request);
        boolean isSmall = isSmall(request);
        return response -> {
            if (isSmall) {
                recordLatency(Math.round(1 / probability), sendNanos, startNanos, response);
            }
            if (client != null) {
                int responseBytes = response instanceof Response.Content content
                        ? content.payload().getLength()
                        : 0;
                load.recordSample(probability, client, digest, 1, (long) requestBytes + responseBytes);
            }
        };
    }

    private void recordLatency(long weight, long sendNanos, long startNanos, Response response) {
        long nowNanos = loop.readNanos();
        clientMicros.recordValueWithCount(toMicros(nowNanos - sendNanos), weight);
        if (response instanceof Response.Content) {
            readMicros.recordValueWithCount(toMicros(nowNanos - startNanos), weight);
        } else if (response instanceof Response.Stored) {
            writeMicros.recordValueWithCount(toMicros(nowNanos - startNanos), weight);
        }
    }

    /** Pings count because they are all that a client sends to a node that it avoids. */
    private static boolean isSmall(Request request) {
        return request instanceof BlobRequest.ReadInline
                || request instanceof Request.Ping
                || (request instanceof BlobRequest.Put put && put.payload().getLength() <= Limits.MAX_INLINE_BYTES);
    }

    private static int getContentBytes(Request request) {
        if (request instanceof BlobRequest.Put put) {
            return put.payload().getLength();
        } else if (request instanceof BlobRequest.StageChunk chunk) {
            return chunk.payload().getLength();
        }
        return request instanceof BlobRequest.Forward forward ? getContentBytes(forward.write()) : 0;
    }

    private static @Nullable Digest findDigest(Request request) {
        return switch (request) {
            case BlobRequest.ReadInline read -> read.digest();
            case BlobRequest.Read read -> read.digest();
            case BlobRequest.Write write -> write.digest();
            case BlobRequest.Forward forward -> forward.write().digest();
            case BlobRequest.Relay relay -> findDigest(relay.getRequest());
            default -> null;
        };
    }

    private static long computeMedian(Histogram histogram) {
        return histogram.getTotalCount() < MIN_MEDIAN_REQUEST_COUNT ? 0 : histogram.getValueAtPercentile(50);
    }

    private static long toMicros(long nanos) {
        return Math.clamp(TimeUnit.NANOSECONDS.toMicros(nanos), 1, MAX_MICROS);
    }
}
