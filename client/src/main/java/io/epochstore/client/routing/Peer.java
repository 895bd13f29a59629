package io.epochstore.client.routing;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.FreshEpoch;
import io.epochstore.core.message.Response.Holdings;
import io.epochstore.core.message.Response.Pong;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.core.rpc.ConnectionState;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A storage node as one client sees it. Every request goes through here, so every response updates the client's opinion
 * of the node and its knowledge of the epoch.
 *
 * <p>A node that fails, is silent or is slow becomes impaired, and reads avoid it. Only a prompt answer to a probe ends
 * that. Probes are sent when routing considers the node, so an idle client sends none. After a failed one, the next waits for
 * some time and for some of the client's operations.
 */
public final class Peer {
    static final int SEED_ID = -1;

    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * In the end, a node gets one probe for this many of its share of the operations. A limit in time alone lets thousands of clients
     * send an overloaded node three probes for each read that they spare it.
     */
    private static final int MAX_OPERATIONS_PER_PROBE = 8;

    /** After this time a probe is due however few operations the client has started. It keeps the connection open. */
    private static final long MAX_PROBE_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Replaces that time while {@link Router#hasManyImpairedPeers}. */
    private static final long MAX_COMMON_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A read that takes this many hedge delays counts as a failed probe. */
    private static final int LATE_READ_HEDGE_DELAYS = 2;

    private static final long RECENT_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MEAN_SAMPLE_COUNT = 8;
    private static final long MAX_BACKLOG_BYTES = 16 << 20;
    private static final long SLOW_UPLOADS_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int UPLOAD_SLOT_COUNT = 8 * Limits.UPLOAD_WINDOW_CHUNKS;

    private final Router router;
    private final EventLoop loop;
    private final PeerPath path;
    private final int nodeId;
    private final Endpoint endpoint;
    private final ReadDelayDetector readDelay = new ReadDelayDetector();
    private final ThirdCopyFilter thirdCopies;
    private final TransferSlots uploadSlots;
    private final Map<TrafficClass, RequestWindow> windows = new EnumMap<>(TrafficClass.class);

    private int pendingReadCount;
    private long lastProgressNanos;
    private boolean hasAnswered;
    private long lastAnswerNanos;
    private long meanLatencyNanos;
    private long backlogBytes;
    private long slowUploadsEndNanos;

    private boolean isImpaired;
    private boolean isProbePending;
    private boolean isLivenessPingPending;
    private long probeIntervalNanos;
    private long nextProbeNanos;
    private int operationsPerProbe;
    private long nextProbeOperationCount;

    Peer(Router router, EventLoop loop, Transport transport, int nodeId, Endpoint endpoint) {
        this.router = router;
        this.loop = loop;
        path = new PeerPath(router.getPathMonitor(), router.getConnectionPacer(), loop, transport, nodeId, endpoint);
        this.nodeId = nodeId;
        this.endpoint = endpoint;
        thirdCopies = new ThirdCopyFilter(loop, router.getWriteLatency(), router.getLinkWindow());
        slowUploadsEndNanos = loop.readNanos();
        uploadSlots = new TransferSlots(loop, UPLOAD_SLOT_COUNT);
        for (TrafficClass trafficClass : TrafficClass.values()) {
            windows.put(trafficClass, new RequestWindow(loop, router::isClientFull));
        }
    }

    public int getNodeId() {
        return nodeId;
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    public int getPendingReadCount() {
        return pendingReadCount;
    }

    public RequestWindow getWindow(TrafficClass trafficClass) {
        return Objects.requireNonNull(windows.get(trafficClass));
    }

    public ThirdCopyFilter getThirdCopyFilter() {
        return thirdCopies;
    }

    /** Returns the slots of the uploads to this node, each of which stands for one chunk of an upload's window. */
    public TransferSlots getUploadSlots() {
        return uploadSlots;
    }

    /** Whether uploads to other nodes have lately given up waiting for this one. */
    public boolean isSlowForUploads() {
        return loop.readNanos() - slowUploadsEndNanos < 0;
    }

    public void markSlowForUploads() {
        slowUploadsEndNanos = loop.readNanos() + SLOW_UPLOADS_NANOS;
    }

    ConnectionState getConnectionState() {
        return path.getConnectionState();
    }

    /** Describes a request that is sent now on {@code lane}, so that its sender can follow its progress. */
    public SentRequest createSentRequest(Lane lane) {
        return path.createSentRequest(lane);
    }

    /** Sends a request that no window counts, and whose latency says nothing about the node. */
    public void sendRequest(Lane lane, Request request, long timeoutNanos, Consumer<Response> handler) {
        path.sendRequest(lane, request, timeoutNanos, response -> {
            observeResponse(response, loop.readNanos());
            handler.accept(response);
        });
    }

    /** Sends a request that moves up to {@code byteCount} bytes of content, and counts it in the window of its class. */
    public void sendContentRequest(
            TrafficClass trafficClass, Request request, int byteCount, long timeoutNanos, Consumer<Response> handler) {
        long startNanos = loop.readNanos();
        if (trafficClass == TrafficClass.SMALL_READ && pendingReadCount++ == 0) {
            lastProgressNanos = startNanos;
        }
        RequestWindow window = getWindow(trafficClass);
        window.acquireSlots(byteCount);
        path.sendRequest(trafficClass.getLane(), request, timeoutNanos, response -> {
            long nowNanos = loop.readNanos();
            if (trafficClass == TrafficClass.SMALL_READ) {
                observeSmallRead(response, nowNanos - startNanos);
            }
            ErrorCode code = response instanceof Failure failure ? failure.code() : null;
            if (trafficClass == TrafficClass.SMALL_WRITE && code == ErrorCode.OVERLOADED) {
                thirdCopies.recordRefusedWrite();
            } else if (trafficClass == TrafficClass.SMALL_WRITE && (code == null || code == ErrorCode.TIMEOUT)) {
                thirdCopies.recordWrite(nowNanos - startNanos);
            }
            // A node that refuses small writes does so in order to keep serving reads.
            if (trafficClass != TrafficClass.SMALL_WRITE || code != ErrorCode.OVERLOADED) {
                observeResponse(response, nowNanos);
            }
            if (code != null && code != ErrorCode.STALE_EPOCH) {
                window.recordFailure(byteCount);
            } else {
                long latencyNanos = nowNanos - startNanos;
                if (isImpaired && latencyNanos <= router.getHedgePolicy().getDelayNanos()) {
                    nextProbeOperationCount = 0; // The node has probably recovered.
                }
                window.recordResponse(
                        byteCount,
                        latencyNanos,
                        trafficClass == TrafficClass.SMALL_READ && readDelay.recordRead(latencyNanos, nowNanos));
            }
            handler.accept(response);
        });
    }

    /** Has the node verify its copy of {@code digest}. If the report is lost, the next reader or the scrub finds the damage. */
    public void reportDamage(Digest digest) {
        sendRequest(Lane.INTERACTIVE, new BlobRequest.ReportDamage(digest), REPORT_TIMEOUT_NANOS, _ -> {});
    }

    /** Whether reads should prefer other nodes. Probes an impaired node if that is due. */
    public boolean isAvoided() {
        if (path.checkRelayed()) {
            return true;
        }
        if (isImpaired) {
            probeIfDue();
            return true;
        }
        return nodeId != SEED_ID && router.isSuspected(nodeId);
    }

    boolean isImpaired() {
        return isImpaired;
    }

    /** Whether the node is working, however slowly, as opposed to stopped or unreachable. */
    public boolean hasAnsweredRecently() {
        return hasAnsweredWithin(RECENT_ANSWER_NANOS);
    }

    public boolean hasAnsweredWithin(long durationNanos) {
        return hasAnswered && loop.readNanos() - lastAnswerNanos < durationNanos;
    }

    /** Returns the time since the node's last response of any kind, or a very long one if there was none. */
    public long getSilenceNanos() {
        return path.getSilenceNanos();
    }

    /** Gives a node that is only slow a request with which to end its {@link #getSilenceNanos silence}. */
    public void sendLivenessPing(long timeoutNanos) {
        if (!isLivenessPingPending) {
            isLivenessPingPending = true;
            sendRequest(Lane.INTERACTIVE, new Ping(), timeoutNanos, _ -> isLivenessPingPending = false);
        }
    }

    /** Called when a read of this node is overdue. Marks the node as impaired if it has answered nothing meanwhile. */
    public void checkSilence() {
        if (pendingReadCount > 0
                && loop.readNanos() - lastProgressNanos
                        >= router.getHedgePolicy().getDelayNanos()) {
            markImpaired();
        }
    }

    /** Accounts for the memory of writes that are saved and wait only for this node's third copy. */
    public void addBacklogBytes(long byteCountChange) {
        backlogBytes += byteCountChange;
    }

    public boolean isBacklogFull() {
        return backlogBytes >= MAX_BACKLOG_BYTES;
    }

    /** A healthy node answers a small read within the hedge delay. */
    private void observeSmallRead(Response response, long latencyNanos) {
        pendingReadCount--;
        observeQuery(response, latencyNanos);
        if (!(response instanceof Failure failure)) {
            recordLatency(latencyNanos);
        } else if (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.STARTING) {
            markImpaired();
        }
        if (isImpaired
                && !router.hasManyImpairedPeers()
                && latencyNanos
                        > LATE_READ_HEDGE_DELAYS * router.getHedgePolicy().getDelayNanos()) {
            deferProbe();
        }
    }

    private void observeQuery(Response response, long latencyNanos) {
        if (!(response instanceof Failure failure) || failure.code() == ErrorCode.TIMEOUT) {
            thirdCopies.recordQuery(latencyNanos, isPromptQuery(latencyNanos));
        }
    }

    /** The limit is lower for a node that was overloaded, since the returning load of all clients keeps its queue at that limit. */
    private boolean isPromptQuery(long latencyNanos) {
        return latencyNanos <= router.getHedgePolicy().getDelayNanos() / (thirdCopies.isOverloaded() ? 2 : 1);
    }

    private void observeResponse(Response response, long nowNanos) {
        if (response instanceof Failure failure && isConnectionFailure(failure.code())) {
            markImpaired();
        } else {
            lastProgressNanos = nowNanos;
            lastAnswerNanos = nowNanos;
            hasAnswered = true;
            router.observeEpoch(getResponseEpoch(response), this);
        }
    }

    private void recordLatency(long latencyNanos) {
        HedgePolicy policy = router.getHedgePolicy();
        meanLatencyNanos += (policy.recordLatency(latencyNanos) - meanLatencyNanos) / MEAN_SAMPLE_COUNT;
        if (meanLatencyNanos > policy.getDelayNanos()) {
            markImpaired();
        }
    }

    /** Has reads avoid the node until it answers a probe promptly. */
    public void markImpaired() {
        if (!isImpaired) {
            isImpaired = true;
            router.impairedPeerCount += nodeId == SEED_ID ? 0 : 1;
            probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
            nextProbeNanos = loop.readNanos();
            operationsPerProbe = 1;
            nextProbeOperationCount = 0;
        }
    }

    private void probeIfDue() {
        long startNanos = loop.readNanos();
        long maxDeferralNanos = router.hasManyImpairedPeers() ? MAX_COMMON_DEFERRAL_NANOS : MAX_PROBE_DEFERRAL_NANOS;
        long deferralNanos = router.getStartedOperationCount() < nextProbeOperationCount ? maxDeferralNanos : 0;
        // A probe would only queue behind a pending read.
        boolean isReadQueued = pendingReadCount > 0 && !router.hasManyImpairedPeers();
        if (isProbePending || isReadQueued || startNanos - nextProbeNanos < deferralNanos) {
            return;
        }
        isProbePending = true;
        sendRequest(Lane.INTERACTIVE, new Ping(), PROBE_TIMEOUT_NANOS, response -> {
            long nowNanos = loop.readNanos();
            isProbePending = false;
            boolean isPrompt = isPromptQuery(nowNanos - startNanos);
            observeQuery(response, nowNanos - startNanos);
            if (response instanceof Pong && isPrompt) {
                isImpaired = false;
                router.impairedPeerCount -= nodeId == SEED_ID ? 0 : 1;
                meanLatencyNanos = 0;
            } else {
                nextProbeNanos = nowNanos + probeIntervalNanos;
                probeIntervalNanos = Math.min(2 * probeIntervalNanos, MAX_PROBE_INTERVAL_NANOS);
                deferProbe();
            }
        });
    }

    private void deferProbe() {
        nextProbeOperationCount = router.getStartedOperationCount() + (long) operationsPerProbe * router.getNodeCount();
        operationsPerProbe = Math.min(2 * operationsPerProbe, MAX_OPERATIONS_PER_PROBE);
    }

    private static boolean isConnectionFailure(ErrorCode code) {
        return switch (code) {
            case UNREACHABLE, TIMEOUT, OVERLOADED, WRONG_TARGET, INCOMPATIBLE_VERSION -> true;
            default -> false;
        };
    }

    /** Returns the responder's epoch, or 0. A map update is applied by whoever asked for it. */
    private static long getResponseEpoch(Response response) {
        return switch (response) {
            case Content content -> content.epoch();
            case Stored stored -> stored.epoch();
            case Absent absent -> absent.epoch();
            case Holdings holdings -> holdings.epoch();
            case Response.BlobList list -> list.epoch();
            case Failure failure -> failure.epoch();
            case FreshEpoch fresh -> fresh.epoch();
            case Pong pong -> pong.epoch();
            default -> 0;
        };
    }
}
