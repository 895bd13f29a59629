package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.core.message.Request;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.node.NodeTestBase;
import io.epochstore.node.replica.GatewayTraffic;
import io.epochstore.node.replica.HotBlobCache;
import io.epochstore.testkit.SimulatedLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A {@link BlobService} in front of real nodes, on simulated time. Every test must return all memory. */
public abstract class ServiceTestBase extends NodeTestBase {
    static final int MEMORY_BYTES = 48 << 20;

    /** Every request that the service has sent. */
    protected final List<Request> sentRequests = new ArrayList<>();

    /** No entry expires. */
    protected final HotBlobCache smallBlobs = new HotBlobCache(0, () -> 0);

    SimulatedLoop loop;
    private ProtocolClient protocolClient;
    private SharedResources resources;
    protected BlobService service;
    protected NamespaceTable namespaces = NamespaceTable.INITIAL;

    @BeforeEach
    protected void startService(@TempDir Path spoolDirectory) throws IOException {
        loop = scheduler.createLoop();
        Transport transport = network.attach(new Endpoint("gateway", "gateway", 0), loop);
        Transport recordingTransport = (target, lane, request, timeoutNanos, handler) -> {
            sentRequests.add(request);
            transport.sendRequest(target, lane, rewriteRequest(request), timeoutNanos, handler);
        };
        protocolClient = new ProtocolClient(loop, recordingTransport, createClientConfig(), _ -> false);
        var cache = new ChunkCache(
                getCacheBytes(),
                new GatewayTraffic(),
                digest -> namespaces.isPurged(digest),
                (digest, size, index, callback) ->
                        loop.execute(() -> protocolClient.readChunk(digest, size, index, callback)));
        resources = new SharedResources(
                SpoolDirectory.open(spoolDirectory, () -> 0),
                cache,
                new FingerprintTable(),
                new DetachableWrites(),
                () -> namespaces,
                new GatewayTraffic(),
                hasTls());
        service = createService(true);
    }

    BlobService createService(boolean isBulk) {
        return new BlobService(loop, protocolClient, resources, MEMORY_BYTES, smallBlobs, isBulk);
    }

    Request rewriteRequest(Request request) {
        return request;
    }

    boolean hasTls() {
        return false;
    }

    protected ClientConfig createClientConfig() {
        return new ClientConfig(List.of(getEndpoint(1)));
    }

    long getCacheBytes() {
        return 0;
    }

    @AfterEach
    protected void checkMemoryIsReleased() {
        waitUntil(() -> service.getBudget().getUsedBytes() == 0 && service.client.getOperationCount() == 0);
        service.chunks.close();
    }

    byte[] createContent(int size) {
        byte[] content = new byte[size];
        scheduler.splitRandom().nextBytes(content);
        return content;
    }

    protected PutResult.Saved saveBlob(byte[] content) {
        List<PutResult> results = new ArrayList<>();
        service.writeBlob(new UploadRequest(null, content.length, null), new Payload(content), results::add);
        waitUntil(() -> !results.isEmpty());
        assertThat(results.getFirst()).isInstanceOf(PutResult.Saved.class);
        return (PutResult.Saved) results.getFirst();
    }

    /** Returns once all three replicas hold {@code content}. No scrub will find damage to their copies. */
    Digest saveUnscrubbedBlob(byte[] content) {
        var settings = ledger.getMap().settings().withValue("scrub_rate", "0");
        ledger.publishDelta(new MapDelta(ledger.getEpoch() + 1, List.of(), List.of(), List.of(), settings, null, 0));
        Digest digest = saveBlob(content).digest();
        waitUntil(() -> holds(0, digest) && holds(1, digest) && holds(2, digest));
        return digest;
    }

    <T extends Request> List<T> listSentRequests(Class<T> type) {
        return sentRequests.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
