package io.epochstore.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.epochstore.core.FileRange;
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
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceWriterTest {
    private static final int FILE_BYTES = 2 * PieceWriter.PIECE_BYTES + 100;

    private final byte[] content = new byte[FILE_BYTES];
    private final ByteBuf fileReferences = Unpooled.buffer(1);
    private final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();
    private final Deque<ChannelPromise> unfinishedWrites = new ArrayDeque<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new FullSocket(), new PieceWriter());
    private FileChannel file;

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
    void createFile(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        file = FileChannel.open(Files.write(directory.resolve("segment"), content));
    }

    @AfterEach
    void checkReferences() throws IOException {
        file.close();
        assertTrue(fileReferences.release());
    }

    @Test
    void readsOneRangeAtATimeAndKeepsTheOrder() {
        ChannelFuture range = writeRange(0, FILE_BYTES - 20);
        ChannelFuture buffer = channel.writeAndFlush(Unpooled.wrappedBuffer(content, FILE_BYTES - 20, 10));
        ChannelFuture lastRange = writeRange(FILE_BYTES - 10, 10);
        assertEquals(FILE_BYTES - 10, sentBytes.size());
        assertFalse(range.isDone());

        finishWrites();

        assertArrayEquals(content, sentBytes.toByteArray());
        assertTrue(range.isSuccess() && buffer.isSuccess() && lastRange.isSuccess());
    }

    @Test
    void closesTheChannelIfTheFileEndsWithinARange() {
        ChannelFuture range = writeRange(0, FILE_BYTES + 1);
        ChannelFuture nextRange = writeRange(0, 10);

        finishWrites();

        assertFalse(channel.isOpen());
        assertEquals(2 * PieceWriter.PIECE_BYTES, sentBytes.size());
        assertNotNull(range.cause());
        assertNotNull(nextRange.cause());
    }

    @Test
    void failsTheQueuedWritesOfAClosedChannel() {
        ChannelFuture sentRange = writeRange(0, 10);
        ChannelFuture range = writeRange(0, FILE_BYTES);
        assertFalse(sentRange.isDone());

        channel.finishAndReleaseAll();

        assertNotNull(range.cause());
    }

    private ChannelFuture writeRange(long position, int length) {
        return channel.writeAndFlush(new RangeRegion(new FileRange(file, fileReferences, position, length, null)));
    }

    private void finishWrites() {
        while (!unfinishedWrites.isEmpty()) {
            unfinishedWrites.removeFirst().trySuccess();
            channel.runPendingTasks();
        }
    }
}
