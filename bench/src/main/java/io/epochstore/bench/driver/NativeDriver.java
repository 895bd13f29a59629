package io.epochstore.bench.driver;

import io.epochstore.bench.blob.BlobContent;
import io.epochstore.client.BlobSource;
import io.epochstore.client.ChunkResult;
import io.epochstore.client.ChunkSink;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.client.ProtocolClient;
import io.epochstore.client.PutResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** The Java client, called directly on its loop. */
public final class NativeDriver implements BlobDriver {
    private final EventLoop loop;
    private ProtocolClient client;
    private final Evidence evidence;

    public NativeDriver(EventLoop loop, Transport transport, ClientConfig config) {
        this(loop, transport, config, Evidence.INDEX);
    }

    /** Creates a driver whose existence checks ask for {@code evidence}. */
    public NativeDriver(EventLoop loop, Transport transport, ClientConfig config, Evidence evidence) {
        this.evidence = evidence;
        this.loop = loop;
        this.client = new ProtocolClient(loop, transport, config, _ -> false);
    }

    @Override
    public void putBytes(Digest digest, byte[] bytes, Consumer<Reply> handler) {
        client.put(digest, bytes, result -> handler.accept(convertResult(result)));
    }

    @Override
    public void putStream(Digest digest, BlobContent content, Consumer<Reply> handler) {
        client.put(digest, new GeneratedSource(loop, content), result -> handler.accept(convertResult(result)));
    }

    @Override
    public void getBlob(Digest digest, ContentVerifier verifier, Consumer<Reply> handler) {
        Consumer<GetResult> callback = result -> {
            if (result instanceof GetResult.Found found) {
                verifier.acceptBytes(found.content());
                handler.accept(Reply.DONE);
            } else {
                handler.accept(result instanceof Failed failed ? convertFailure(failed) : Reply.NOT_FOUND);
            }
        };
        if (verifier.getExpectedSize() <= Limits.MAX_INLINE_BYTES) {
            client.get(digest, callback);
        } else {
            ChunkSink sink = (payload, onWritten) -> {
                verifier.acceptPayload(payload);
                onWritten.accept(null);
            };
            client.stream(digest, 0, Long.MAX_VALUE, sink, callback);
        }
    }

    @Override
    public void findMissing(List<Digest> digests, IntToLongFunction sizeByIndex, Consumer<Reply> handler) {
        client.findMissing(
                digests,
                evidence,
                result -> handler.accept(
                        switch (result) {
                            case ExistenceResult.Checked checked ->
                                new Reply.Existence(checked.missing(), checked.undecided());
                            case Failed failed -> convertFailure(failed);
                        }));
    }

    @Override
    public void selectNamespace(String name) {
        client = client.withNamespace(name);
    }

    @Override
    public Map<String, Long> getCounters() {
        return client.getCounters();
    }

    private static Reply convertResult(PutResult result) {
        return result instanceof Failed failed ? convertFailure(failed) : Reply.DONE;
    }

    private static Reply convertFailure(Failed failed) {
        return new Reply.Failed(failed.code().name(), failed.message());
    }

    /** Generates its chunks off the loop, where a file source reads them. */
    private record GeneratedSource(EventLoop loop, BlobContent content) implements BlobSource {
        @Override
        public long getSize() {
            return content.size();
        }

        @Override
        public void readChunk(long offset, int length, Consumer<ChunkResult> callback) {
            loop.offload(() -> generateChunk(offset, length), buffer -> {
                try {
                    callback.accept(new ChunkResult.Chunk(new Payload(List.of(buffer))));
                } finally {
                    buffer.release();
                }
            });
        }

        private ByteBuf generateChunk(long offset, int length) {
            ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(length, length);
            while (buffer.isWritable()) {
                int partLength = Math.min(buffer.writableBytes(), Limits.MAX_INLINE_BYTES);
                buffer.writeBytes(content.generateBytes(offset + buffer.writerIndex(), partLength));
            }
            return buffer;
        }
    }
}
