package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No request, and no answer of one peer, may stop a node or its gateway, or cost it a copy. */
class PeerMessageFuzzTest extends NodeTestBase {
    private static final List<byte[]> SAVED_CONTENTS = List.of(CONTENT, new byte[Limits.CHUNK_BYTES + 1]);
    private static final List<byte[]> CONTENTS = Stream.concat(
                    SAVED_CONTENTS.stream(),
                    Stream.of(0, 1, 3, Limits.MAX_INLINE_BYTES + 1, Limits.CHUNK_BYTES, Limits.CHUNK_BYTES + 2)
                            .map(byte[]::new))
            .toList();
    private static final List<Digest> DIGESTS =
            CONTENTS.stream().map(Digest::compute).toList();

    private ProtocolClient gateway;

    static IntStream streamSeeds() {
        return IntStream.range(0, 10 * Integer.getInteger("epochstore.fuzz.scale", 1));
    }

    @BeforeEach
    void saveBlobs() {
        var loop = scheduler.createLoop();
        gateway = new ProtocolClient(
                loop,
                network.attach(new Endpoint("gateway", "gateway", 0), loop),
                new ClientConfig(List.of(getEndpoint(0))).withLocalNode("node-0"),
                _ -> false);
        gateway.replaceMap(ledger.getMap());
        SAVED_CONTENTS.forEach(this::saveBlob);
        waitUntil(this::holdsSavedBlobs);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void nodeSurvivesRandomRequests(int seed) throws IOException {
        var random = new Random(seed);
        var messages = new RandomMessages(random, CONTENTS, ledger.getEpoch());
        List<Class<? extends Request>> types = List.of(BlobRequest.class, SyncRequest.class, BlobRequest.Write.class);
        List<List<Response>> responses = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            responses.add(sendRequest(0, messages.createMessage(types.get(random.nextInt(types.size())))));
            scheduler.runFor(Duration.ofMillis(5));
        }
        waitUntil(() -> responses.stream().noneMatch(List::isEmpty));

        assertNodeIsIntact();
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void nodeAndGatewaySurviveRandomAnswers(int seed) throws IOException {
        var random = new Random(seed);
        var messages = new RandomMessages(random, CONTENTS, ledger.getEpoch());
        stopNode(2);
        var mockLoop = scheduler.createLoop();
        network.attach(getEndpoint(2), mockLoop)
                .setRequestHandler((request, responder) -> mockLoop.schedule(
                        random.nextInt(2) * Duration.ofMillis(20).toNanos(),
                        () -> responder.accept(
                                random.nextInt(5) == 0
                                        ? messages.createMessage(Response.class)
                                        : createResponse(request, messages))));
        List<Object> results = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            sendRequest(0, new SyncRequest.AnnounceLogs(2, List.of(0, 1)));
            sendRequest(0, new SyncRequest.SyncPartitions(ledger.getEpoch(), List.of(0, 1)));
            int contentIndex = random.nextInt(CONTENTS.size());
            gateway.get(DIGESTS.get(contentIndex), results::add);
            gateway.getRange(DIGESTS.get(contentIndex), 1, Limits.CHUNK_BYTES, results::add);
            gateway.findMissing(DIGESTS, results::add);
            gateway.put(CONTENTS.get(contentIndex / 2), results::add);
            scheduler.runFor(Duration.ofMillis(200));
        }
        mockLoop.kill();
        restartNode(2);
        nodes.getFirst().setRoutingListener(gateway::replaceMap);
        waitUntil(() -> results.size() == 80);

        assertNodeIsIntact();
    }

    private static Response createResponse(Request request, RandomMessages messages) {
        return switch (request) {
            case SyncRequest.PullLogs pull ->
                new Response.LogPages(
                        pull.epoch(),
                        messages.createMessage(Long.class),
                        pull.cursors().stream()
                                .map(_ -> messages.createMessage(LogPage.class))
                                .toList(),
                        messages.createMessage(Response.LogPages.class).tailEpochs());
            case SyncRequest.FetchBlobs _ -> messages.createMessage(Response.Blobs.class);
            case BlobRequest.Read _, BlobRequest.ReadInline _ -> messages.createMessage(Response.Content.class);
            case BlobRequest.CheckDigests _ -> messages.createMessage(Response.Holdings.class);
            case BlobRequest.OpenUpload _, BlobRequest.StageChunk _ ->
                messages.createMessage(Response.UploadWindow.class);
            case BlobRequest.ReportDownload _ -> messages.createMessage(Response.HotBlob.class);
            case Request.Ping _ -> messages.createMessage(Response.Pong.class);
            default -> messages.createMessage(Response.class);
        };
    }

    private void assertNodeIsIntact() throws IOException {
        assertThat(exitMessages).isEmpty();
        saveBlob(new byte[7]);
        // Sync must still complete a missed copy.
        network.setMessageFilter(
                (_, target, message) -> message instanceof BlobRequest.Put && target.equals(getEndpoint(0)));
        saveBlob(new byte[8]);
        waitUntil(() -> holds(0, Digest.compute(new byte[8])));
        restartNode(0);
        waitUntil(() -> nodes.getFirst().getReportedEpoch() > 0);
        assertThat(holdsSavedBlobs()).isTrue();
    }

    private boolean holdsSavedBlobs() {
        return DIGESTS.subList(0, SAVED_CONTENTS.size()).stream().allMatch(digest -> holds(0, digest));
    }

    private void saveBlob(byte[] content) {
        List<PutResult> results = new ArrayList<>();
        gateway.put(content, results::add);
        waitUntil(() -> !results.isEmpty());
        assertThat(results.getFirst()).isInstanceOf(PutResult.Saved.class);
    }
}
