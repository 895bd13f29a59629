package io.epochstore.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.epochstore.core.message.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PieceWriterTest {
    private static final int CONTENT_BYTES = 2 * PieceWriter.PIECE_BYTES + 100;

    private final byte[] content = new byte[CONTENT_BYTES];
    private final ByteBuf fileReferences = Unpooled.buffer(1);
    private final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();
    private final Deque<ChannelPromise> unfinishedWrites = new ArrayDeque<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new FullSocket(), new PieceWriter());
    private int fallbackCount;

    /** Records each write, and leaves it unfinished. */
    private final class FullSocket extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            sentBytes.writeBytes(ByteBufUtil.getBytes((ByteBuf) message));
            ReferenceCountUtil.release(message);
            unfinishedWrites.add(promise);
        }
    }

    @BeforeEach
    void createContent() {
        new Random(1).nextBytes(content);
    }

    @AfterEach
    void checkReferences() {
        assertTrue(fileReferences.release());
    }

    @Test
    void readsOneFrameAtATimeAndKeepsTheOrder() {
        ChannelFuture frame = writeFrame(1, true);
        int frameBytes = sentBytes.size();
        ChannelFuture buffer = channel.writeAndFlush(Unpooled.buffer().writeInt(7));
        ChannelFuture lastFrame = writeFrame(2, true);

        assertEquals(frameBytes + Integer.BYTES, sentBytes.size());
        assertFalse(frame.isDone());
        finishWrites();
        ByteBuf input = Unpooled.wrappedBuffer(sentBytes.toByteArray());
        assertNextFrame(input, 1);
        assertEquals(7, input.readInt());
        assertNextFrame(input, 2);
        assertTrue(frame.isSuccess() && buffer.isSuccess() && lastFrame.isSuccess());
    }

    @Test
    void sendsNoByteOfAFrameWhoseReadFails() {
        ChannelFuture frame = writeFrame(1, false);
        ChannelFuture nextFrame = writeFrame(2, true);
        finishWrites();

        ByteBuf input = Unpooled.wrappedBuffer(sentBytes.toByteArray());
        assertNextFrame(input, 2);
        assertFalse(input.isReadable());
        assertEquals(1, fallbackCount);
        assertTrue(frame.isSuccess() && nextFrame.isSuccess());
    }

    @Test
    void failsTheQueuedWritesOfAClosedChannel() {
        ChannelFuture sentFrame = writeFrame(1, true);
        ChannelFuture frame = writeFrame(2, true);
        assertFalse(sentFrame.isDone());
        channel.finishAndReleaseAll();

        assertNotNull(frame.cause());
    }

    private ChannelFuture writeFrame(long requestId, boolean isCached) {
        return channel.writeAndFlush(new DeferredFrame(
                requestId,
                Response.CODEC,
                new FakeDeferredRead(content, isCached, fileReferences),
                () -> fallbackCount++));
    }

    private void assertNextFrame(ByteBuf input, long expectedRequestId) {
        ByteBuf frame = input.readSlice(input.readInt());
        assertEquals(expectedRequestId, frame.readLong());
        assertArrayEquals(content, ((Response.Content) Response.CODEC.decode(frame)).bytes());
    }

    private void finishWrites() {
        while (!unfinishedWrites.isEmpty()) {
            unfinishedWrites.removeFirst().trySuccess();
            channel.runPendingTasks();
        }
    }
}
