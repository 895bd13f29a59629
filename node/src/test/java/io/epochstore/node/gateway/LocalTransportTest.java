package io.epochstore.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.FileRange;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.testkit.Scheduler;
import io.epochstore.testkit.SimulatedLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalTransportTest implements WritePreparer {
    private static final Endpoint LOCAL_NODE = new Endpoint("node-1", "node", 1);
    private static final byte[] CONTENT = {1, 2, 3};
    private static final Request READ = new BlobRequest.ReadInline(1, Digest.compute(CONTENT));
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedLoop replicaLoop = scheduler.createLoop();
    private final List<Request> remoteRequests = new ArrayList<>();
    private final List<Object> results = new ArrayList<>();
    private Payload storedContent = new Payload(CONTENT);
    private final Transport transport = new LocalTransport(
            scheduler.createLoop(),
            (_, _, request, _, _) -> remoteRequests.add(request),
            LOCAL_NODE,
            new LocalReplica(replicaLoop, this::handleRequest, this, _ -> {}));

    @Override
    public int getBlockOffset(long size, long offset) {
        return 0;
    }

    @Override
    public BlobRequest.Write prepareWrite(BlobRequest.Write write) {
        results.add(write);
        return write;
    }

    @Test
    void preparesALargeWriteOfItsOwnNodeAndKeepsItsContentUntilTheReplicaHasIt() {
        ByteBuf buffer = Unpooled.directBuffer().writeZero(100_000);
        var write = new BlobRequest.Put(1, Digest.EMPTY_BLOB, new Payload(List.of(buffer)));
        replicaLoop.pause();

        transport.sendRequest(LOCAL_NODE, write.getLane(), write, TIMEOUT.toNanos(), _ -> {});
        buffer.release();
        scheduler.runFor(TIMEOUT.multipliedBy(2));

        assertThat(results).containsExactly(write);
        assertThat(buffer.refCnt()).isOne();
        replicaLoop.resume();
        scheduler.runFor(TIMEOUT);
        assertThat(buffer.refCnt()).isZero();
        assertThat(remoteRequests).isEmpty();
    }

    @Test
    void bypassesTheNetworkForReadsOfItsOwnNodeButNotForSmallWrites() {
        Request write = new BlobRequest.Put(1, Digest.compute(CONTENT), CONTENT);
        sendRequest(LOCAL_NODE, READ);
        sendRequest(LOCAL_NODE, write);
        sendRequest(new Endpoint("node-1", "replacement", 1), READ);

        assertThat(results).containsExactly(Digest.compute(CONTENT));
        assertThat(remoteRequests).containsExactly(write, READ);
    }

    @Test
    void timesOutOnceIfTheReplicaStalls() {
        replicaLoop.pause();
        sendRequest(LOCAL_NODE, READ);
        replicaLoop.resume();
        scheduler.runFor(TIMEOUT);

        assertThat(results).containsExactly(ErrorCode.TIMEOUT);
    }

    @Test
    void failsReadOfFileRangeThatChangedAfterItsVerification(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("segment"), CONTENT);
        ByteBuf references = Unpooled.buffer(1);
        try (FileChannel channel = FileChannel.open(file)) {
            storedContent =
                    new Payload(new FileRange(channel, references, 0, CONTENT.length, storedContent.computeChecksum()));
            sendRequest(LOCAL_NODE, READ);
            Files.write(file, new byte[CONTENT.length]);
            sendRequest(LOCAL_NODE, READ);
        }

        assertThat(results).containsExactly(Digest.compute(CONTENT), ErrorCode.UNAVAILABLE);
        assertThat(references.release()).isTrue();
    }

    private void handleRequest(Request request, Consumer<Response> responder) {
        responder.accept(new Response.Content(1, CONTENT.length, storedContent));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheVerificationOfADeferredOrRepeatedRead(boolean isCached) {
        var verified = new Response.Content(1, CONTENT.length, 0, null, true, new Payload(CONTENT));
        ByteBuf references = Unpooled.buffer(1);
        storedContent = new Payload(new DeferredRead() {
            @Override
            public int getLength() {
                return CONTENT.length;
            }

            @Override
            public ReferenceCounted getReferences() {
                return references;
            }

            @Override
            public Response.@Nullable Content tryComplete() {
                return isCached ? verified : null;
            }

            @Override
            public void repeatRead(Consumer<Response> responder) {
                responder.accept(verified);
            }
        });

        transport.sendRequest(LOCAL_NODE, Lane.BULK, READ, TIMEOUT.toNanos(), results::add);
        scheduler.runFor(TIMEOUT.multipliedBy(2));

        assertThat(results).containsExactly(verified);
        assertThat(references.release()).isTrue();
    }

    private void sendRequest(Endpoint target, Request request) {
        transport.sendRequest(
                target,
                Lane.INTERACTIVE,
                request,
                TIMEOUT.toNanos(),
                response -> results.add(
                        response instanceof Response.Content content
                                ? Digest.compute(content.payload())
                                : ((Response.Failure) response).code()));
        scheduler.runFor(TIMEOUT.multipliedBy(2));
    }
}
