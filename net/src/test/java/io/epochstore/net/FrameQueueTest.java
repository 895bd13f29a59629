package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
    private final FrameQueue queue = new FrameQueue();

    @Test
    void keepsSmallAndBulkFramesInOrderWithTheCodecsBytes() {
        ByteBuf directContent = createDirectBuffer(Limits.CHUNK_BYTES);
        List<Response> responses = List.of(
                Response.DONE,
                new Response.Content(1, 2, createContent(Limits.CHUNK_BYTES)),
                new Response.Content(1, 2, createContent(100)),
                new Response.Content(1, 2, new Payload(List.of(directContent))),
                new Response.Blobs(List.of(createBlob(5000), createBlob(0), createBlob(300_000), createBlob(7))),
                new Response.Content(1, 2, createContent(Limits.MAX_INLINE_BYTES + 1)));
        ByteBuf expected = Unpooled.buffer();
        for (Response response : responses) {
            byte[] body = Response.CODEC.encode(response);
            expected.writeInt(Long.BYTES + body.length).writeLong(7).writeBytes(body);
            assertThat(queue.addFrame(7, 0, Response.CODEC, response, Integer.MAX_VALUE))
                    .isEqualTo(Integer.BYTES + Long.BYTES + body.length);
        }

        ByteBuf actual = Unpooled.buffer();
        while (!queue.isEmpty()) {
            ByteBuf buffer = (ByteBuf) queue.removeBuffer();
            actual.writeBytes(buffer);
            buffer.release();
        }

        assertThat(actual).isEqualTo(expected);
        assertThat(directContent.release()).isTrue();
    }

    @Test
    void queuesNothingOfAnOversizedBulkFrame() {
        Response response = new Response.Content(1, 2, createContent(Limits.CHUNK_BYTES));

        assertThat(queue.addFrame(7, 0, Response.CODEC, response, Limits.CHUNK_BYTES))
                .isEqualTo(FrameQueue.TOO_LARGE);
        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void holdsThePayloadsBufferOnlyWhileItsFrameIsQueued() {
        ByteBuf buffer = createDirectBuffer(Limits.CHUNK_BYTES);
        Response response = new Response.Content(1, 2, new Payload(List.of(buffer)));

        queue.addFrame(7, 0, Response.CODEC, response, Limits.CHUNK_BYTES);
        queue.addFrame(8, 0, Response.CODEC, response, Integer.MAX_VALUE);
        buffer.release();
        assertThat(buffer.refCnt()).isOne();

        queue.clear();
        assertThat(buffer.refCnt()).isZero();
    }

    private static ByteBuf createDirectBuffer(int size) {
        return Unpooled.directBuffer(size).writeBytes(createContent(size));
    }

    private static Response.Blob createBlob(int size) {
        byte[] content = createContent(size);
        return new Response.Blob(Digest.compute(content), new Payload(content));
    }

    private static byte[] createContent(int size) {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        return content;
    }
}
