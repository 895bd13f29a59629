package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.PayloadCarrier;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.core.runtime.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAssemblerTest implements WriteAssembler.Output, WritePreparer {
    private static final int PERMIT_COUNT = 2;

    private final SplittableRandom random = new SplittableRandom(1);
    private final WriteAssembler assembler = new WriteAssembler(this);
    private final WriteAssembler.Settings settings =
            new WriteAssembler.Settings(Request.CODEC, this, new Semaphore(PERMIT_COUNT));
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final List<Digest> preparedDigests = new CopyOnWriteArrayList<>();
    private final List<Long> blockOffsets = new CopyOnWriteArrayList<>();

    @Override
    public void addBytes(ByteBuf bytes) {
        output.writeBytes(ByteBufUtil.getBytes(bytes));
        bytes.release();
    }

    @Override
    public void addFrame(WriteAssembler.Frame frame) {
        output.writeBytes(ByteBufUtil.getBytes(frame.bytes()));
        frame.release();
    }

    @Override
    public int getBlockOffset(long size, long offset) {
        return (int) (offset / Limits.CHUNK_BYTES);
    }

    @Override
    public BlobRequest.Write prepareWrite(BlobRequest.Write write) {
        PayloadCarrier.visitPayloads(write, content -> {
            preparedDigests.add(Digest.compute(content));
            blockOffsets.add(content.findAddress() % AlignedBuffers.BLOCK_BYTES);
        });
        return write;
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 16_384, 300_000, 10_000_000})
    void alignsAndPreparesLargeWritesAndKeepsTheInputsOrder(int readBytes) {
        Put put = createPut(Limits.CHUNK_BYTES);
        Payload content = createPut(70_001).payload();
        byte[] input = encodeFrames(
                new Request.Ping(),
                put,
                createPut(Limits.MAX_INLINE_BYTES),
                new BlobRequest.Forward(1, put),
                new StageChunk(1, RpcFixture.DIGEST, Limits.MAX_BLOB_BYTES, 7L * Limits.CHUNK_BYTES, content),
                new Request.Ping());

        addInput(input, 0, input.length, readBytes);

        assertPassedUnchanged(input);
        assertThat(preparedDigests).containsExactly(put.digest(), Digest.compute(content));
        assertThat(blockOffsets).containsExactly(0L, 7L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void findsTheNextFrameAfterASplitLength(int firstReadBytes) {
        Put second = createPut(200_000);
        byte[] input = encodeFrames(createPut(200_000), second);

        addInput(input, 0, firstReadBytes, firstReadBytes);
        addInput(input, firstReadBytes, input.length, input.length);

        assertPassedUnchanged(input);
        assertThat(preparedDigests).containsExactly(second.digest());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 100_000})
    void takesThePermitFromASlowSender(int firstReadBytes) {
        byte[] input = encodeFrames(createPut(200_000), createPut(200_000));
        addInput(input, 0, firstReadBytes, firstReadBytes);
        assertThat(settings.permits().availablePermits()).isEqualTo(PERMIT_COUNT - 1);

        assembler.checkTimeout(System.nanoTime() + 1000 * WriteAssembler.TIMEOUT_NANOS);
        assertThat(output.size()).isEqualTo(firstReadBytes);
        addInput(input, firstReadBytes, input.length, input.length);

        assertPassedUnchanged(input);
        assertThat(preparedDigests).isEmpty();
    }

    @Test
    void passesAMalformedWriteAndOneWithoutAPermit() {
        byte[] frame = encodeFrames(createPut(200_000));
        byte[] malformed = Arrays.copyOf(frame, frame.length + 1);
        ByteBuffer.wrap(malformed).putInt(malformed.length - Integer.BYTES);
        addInput(malformed, 0, malformed.length, malformed.length);
        assertPassedUnchanged(malformed);

        output.reset();
        settings.permits().drainPermits();
        addInput(frame, 0, frame.length, frame.length);
        settings.permits().release(PERMIT_COUNT);

        assertPassedUnchanged(frame);
        assertThat(preparedDigests).isEmpty();
    }

    /** The handler first answers nothing, so the frames exceed the connection's memory, and wait for their admission. */
    @Test
    void serverAnswersEveryWriteOfABurstAndReturnsItsPermits() {
        try (var fixture = new RpcFixture()) {
            CompletableFuture<Void> resumption = new CompletableFuture<>();
            RpcServer server = RpcServer.start(
                    fixture.serverLoop,
                    RpcFixture.createConfig(RpcFixture.CLUSTER_ID, 0, null),
                    (request, responder) -> {
                        byte[] digest =
                                Digest.compute(((StageChunk) request).payload()).toBytes();
                        var _ = resumption.thenRun(() -> responder.accept(new Response.Content(1, 0, digest)));
                    });
            server.setWritePreparer(this);
            var endpoint = new Endpoint("node-1", RpcFixture.HOST, server.getPort());
            List<Put> puts = IntStream.range(0, 60)
                    .mapToObj(index -> createPut(index % 7 == 0 ? 1000 : Limits.CHUNK_BYTES))
                    .toList();
            List<CompletableFuture<Response>> responses = puts.stream()
                    .map(put -> fixture.sendRequest(
                            fixture.transport,
                            endpoint,
                            new StageChunk(1, put.digest(), 1, 0, put.payload()),
                            RpcFixture.TIMEOUT))
                    .toList();
            RpcFixture.waitUntil(() -> {
                var isScarce = new CompletableFuture<Boolean>();
                fixture.serverLoop.execute(() -> isScarce.complete(server.admission.isMemoryScarce()));
                return isScarce.join();
            });

            fixture.serverLoop.execute(() -> resumption.complete(null));

            assertThat(responses.stream()
                            .map(response -> Digest.fromBytes(((Response.Content) response.join())
                                    .payload()
                                    .toArray())))
                    .containsExactlyElementsOf(puts.stream().map(Put::digest).toList());
            assertThat(preparedDigests).isNotEmpty();
            RpcFixture.waitUntil(
                    () -> server.assemblyPermits.availablePermits() == RpcServer.MAX_ASSEMBLED_FRAME_COUNT);
        }
    }

    private Put createPut(int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        return new Put(1, Digest.compute(content), content);
    }

    private static byte[] encodeFrames(Request... requests) {
        ByteBuf frames = Unpooled.buffer();
        for (Request request : requests) {
            byte[] body = Request.CODEC.encode(request);
            frames.writeInt(2 * Long.BYTES + body.length)
                    .writeLong(1)
                    .writeLong(2)
                    .writeBytes(body);
        }
        return ByteBufUtil.getBytes(frames);
    }

    private void addInput(byte[] input, int startIndex, int endIndex, int readBytes) {
        for (int index = startIndex; index < endIndex; index += readBytes) {
            assembler.addInput(Unpooled.wrappedBuffer(input, index, Math.min(readBytes, endIndex - index)), settings);
        }
    }

    private void assertPassedUnchanged(byte[] input) {
        assertThat(Arrays.mismatch(output.toByteArray(), input)).isEqualTo(-1);
        assertThat(settings.permits().availablePermits()).isEqualTo(PERMIT_COUNT);
    }
}
