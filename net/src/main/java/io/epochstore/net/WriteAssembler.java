package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.core.rpc.WritePreparer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Receives the large writes of one connection on its socket thread, each into an aligned buffer, and prepares them there. The loop sees such a
 * frame once, when it is complete. All other input passes through. See {@code journal/one-pass-writes.md}.
 *
 * <p>The loop has not admitted these frames, so each needs one of the server's permits. A slow sender loses its permit, and its frames pass
 * through like those for which none is left.
 */
final class WriteAssembler {
    static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(32);

    /** The frame's length, the request's ID and its timing precede the request. */
    private static final int REQUEST_INDEX = Integer.BYTES + 2 * Long.BYTES;

    /** More than precedes the content in any write. */
    private static final int MAX_HEAD_BYTES = 256;

    private static final int MAX_FRAME_BYTES = Limits.CHUNK_BYTES + MAX_HEAD_BYTES;
    private static final int PUT_TAG =
            BlobRequest.Put.class.getAnnotation(Tag.class).value();
    private static final int CHUNK_TAG =
            BlobRequest.StageChunk.class.getAnnotation(Tag.class).value();

    /** What a connection's loop permits. One permit is held for each frame until the loop has parsed it. */
    record Settings(Codec<Request> codec, WritePreparer preparer, Semaphore permits) {}

    /** A complete frame, and its prepared request, whose payload lies in {@code bytes}. Its owner releases both {@code bytes} and the permit. */
    record Frame(ByteBuf bytes, Request request, Semaphore permits) {
        void release() {
            bytes.release();
            permits.release();
        }
    }

    /** Takes over the input, in its order. */
    interface Output {
        void addBytes(ByteBuf bytes);

        void addFrame(Frame frame);
    }

    /** The frame in progress. It is the readable part of {@link #buffer}. */
    private static final class Assembly {
        final Settings settings;
        final ByteBuf buffer;
        final int frameBytes;
        final long startNanos = System.nanoTime();

        Assembly(Settings settings, int frameBytes) {
            this.settings = settings;
            this.frameBytes = frameBytes;
            buffer = AlignedBuffers.SHARED.allocateBuffer(frameBytes + AlignedBuffers.BLOCK_BYTES);
        }

        int countMissingBytes() {
            return frameBytes - buffer.readableBytes();
        }
    }

    private final Output output;
    private @Nullable Assembly assembly;

    /** The rest of a frame that passes through. */
    private long passedBytes;

    /** The part of a length field that has passed through. */
    private int partialLength;

    private int partialLengthBytes;
    private long backoffNanos;
    private long resumeNanos = System.nanoTime();

    WriteAssembler(Output output) {
        this.output = output;
    }

    /** Returns what the frame in progress lacks, or 0 if there is none. */
    int countMissingBytes() {
        return assembly == null ? 0 : assembly.countMissingBytes();
    }

    /** Takes over {@code bytes}. No further frame is assembled if {@code settings} is null. */
    void addInput(ByteBuf bytes, @Nullable Settings settings) {
        // A few bytes after an assembled frame must not pin that frame's read buffer.
        boolean mustCopy = assembly != null;
        while (bytes.isReadable()) {
            if (assembly != null) {
                continueAssembly(assembly, bytes);
                continue;
            }
            int byteCount = countPassingBytes(bytes, settings);
            if (byteCount == bytes.readableBytes() && !mustCopy) {
                output.addBytes(bytes);
                return;
            }
            if (byteCount > 0) {
                output.addBytes(bytes.alloc().directBuffer(byteCount).writeBytes(bytes, byteCount));
            }
        }
        bytes.release();
    }

    /** Lets a frame that has taken too long pass through. */
    void checkTimeout(long nowNanos) {
        if (assembly != null && nowNanos - assembly.startNanos >= TIMEOUT_NANOS) {
            backoffNanos = Math.clamp(2 * backoffNanos, TIMEOUT_NANOS, MAX_BACKOFF_NANOS);
            resumeNanos = nowNanos + backoffNanos;
            abandonAssembly();
        }
    }

    /** Lets the frame in progress, if any, pass through. */
    void abandonAssembly() {
        Assembly abandoned = assembly;
        if (abandoned != null) {
            assembly = null;
            passedBytes = abandoned.countMissingBytes();
            ByteBuf copy = ByteBufAllocator.DEFAULT.directBuffer(abandoned.buffer.readableBytes());
            copy.writeBytes(abandoned.buffer);
            abandoned.buffer.release();
            abandoned.settings.permits.release();
            output.addBytes(copy);
        }
    }

    /** Returns how much of {@code bytes} precedes the next frame to assemble, and starts that one. */
    private int countPassingBytes(ByteBuf bytes, @Nullable Settings settings) {
        int index = bytes.readerIndex();
        while (index < bytes.writerIndex()) {
            if (passedBytes > 0) {
                int byteCount = (int) Math.min(passedBytes, bytes.writerIndex() - index);
                passedBytes -= byteCount;
                index += byteCount;
            } else if (partialLengthBytes > 0 || bytes.writerIndex() - index < Integer.BYTES) {
                partialLength = partialLength << Byte.SIZE | bytes.getUnsignedByte(index++);
                partialLengthBytes = (partialLengthBytes + 1) % Integer.BYTES;
                passedBytes = partialLengthBytes == 0 ? Integer.toUnsignedLong(partialLength) : 0;
            } else {
                long frameBytes = Integer.BYTES + bytes.getUnsignedInt(index);
                if (settings != null && tryStartAssembly(settings, frameBytes)) {
                    break;
                }
                passedBytes = frameBytes;
            }
        }
        return index - bytes.readerIndex();
    }

    private boolean tryStartAssembly(Settings settings, long frameBytes) {
        if (frameBytes <= Limits.MAX_INLINE_BYTES + MAX_HEAD_BYTES
                || frameBytes > MAX_FRAME_BYTES
                || System.nanoTime() - resumeNanos < 0
                || !settings.permits.tryAcquire()) {
            return false;
        }
        assembly = new Assembly(settings, (int) frameBytes);
        return true;
    }

    private void continueAssembly(Assembly current, ByteBuf bytes) {
        ByteBuf buffer = current.buffer;
        int missingHeadBytes = MAX_HEAD_BYTES - buffer.readableBytes();
        int maxBytes = missingHeadBytes > 0 ? missingHeadBytes : current.countMissingBytes();
        buffer.writeBytes(bytes, Math.min(bytes.readableBytes(), maxBytes));
        if (buffer.readableBytes() == MAX_HEAD_BYTES && !tryAlignContent(current)) {
            abandonAssembly();
        } else if (current.countMissingBytes() == 0) {
            completeAssembly(current);
        }
    }

    /** Moves the head so that the content will lie as it does on the disk. Returns false if the request is no write of one payload. */
    private static boolean tryAlignContent(Assembly current) {
        ByteBuf buffer = current.buffer;
        int tag = buffer.getUnsignedByte(REQUEST_INDEX);
        // Decoding does not read the content, so it can precede its arrival.
        BlobRequest.Write write = tag == PUT_TAG || tag == CHUNK_TAG ? tryDecodeWrite(current) : null;
        if (write == null) {
            return false;
        }
        int startIndex = Math.floorMod(
                computeEndOffset(write, current.settings.preparer) - current.frameBytes, AlignedBuffers.BLOCK_BYTES);
        byte[] head = new byte[MAX_HEAD_BYTES];
        buffer.readBytes(head).setIndex(startIndex, startIndex).writeBytes(head);
        return true;
    }

    /** Returns how far from a block's boundary the content ends, and with it the frame. */
    private static int computeEndOffset(BlobRequest.Write write, WritePreparer preparer) {
        if (write instanceof BlobRequest.StageChunk chunk) {
            return preparer.getBlockOffset(chunk.size(), chunk.offset())
                    + chunk.payload().getLength();
        }
        int size = ((BlobRequest.Put) write).payload().getLength();
        return preparer.getBlockOffset(size, 0) + size;
    }

    private void completeAssembly(Assembly current) {
        BlobRequest.Write write = tryDecodeWrite(current);
        if (write == null) {
            abandonAssembly();
            return;
        }
        Request request = current.settings.preparer.prepareWrite(write);
        assembly = null;
        backoffNanos = 0;
        output.addFrame(new Frame(current.buffer.slice(), request, current.settings.permits));
    }

    /** Returns null for a malformed request, which the loop reports. */
    private static BlobRequest.@Nullable Write tryDecodeWrite(Assembly current) {
        ByteBuf body =
                current.buffer.slice(current.buffer.readerIndex() + REQUEST_INDEX, current.frameBytes - REQUEST_INDEX);
        try {
            return (BlobRequest.Write) current.settings.codec.decode(body);
        } catch (DecodeException e) {
            return null;
        }
    }
}
