package io.epochstore.store.disk;

import io.epochstore.core.Payload;
import io.epochstore.core.disk.Disk;
import io.netty.buffer.Unpooled;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.ObjIntConsumer;

/**
 * Implements {@link Disk#tryReadUncached} with {@code O_DIRECT} and Linux AIO. All ranges share one notification of the device and
 * one wake-up, which cost more than a small read itself. See {@code journal/device-operations.md}.
 */
final class ConcurrentReader {
    private static final int MAX_RANGE_COUNT = 64;
    private static final int BLOCK_BYTES = 4096;

    /** {@code PATH_MAX} for the directory, and as much for a file's name. */
    private static final int MAX_PATH_BYTES = 2 * 4096;

    private static final boolean IS_AARCH64 = System.getProperty("os.arch").equals("aarch64");
    private static final int SYS_IO_SETUP = IS_AARCH64 ? 0 : 206;
    private static final int SYS_IO_SUBMIT = IS_AARCH64 ? 2 : 209;
    private static final int SYS_IO_GETEVENTS = IS_AARCH64 ? 4 : 208;

    // The layouts of struct iocb and struct io_event. Both begin with a word that identifies the request, and opcode 0
    // is a read.
    private static final int REQUEST_BYTES = 64;
    private static final int DESCRIPTOR_OFFSET = 20;
    private static final int ADDRESS_OFFSET = 24;
    private static final int LENGTH_OFFSET = 32;
    private static final int POSITION_OFFSET = 40;
    private static final int EVENT_BYTES = 32;
    private static final int RESULT_OFFSET = 16;

    /** Destroying an AIO context blocks for tens of milliseconds, so the process keeps as many as it has used at once. */
    private static final Deque<ConcurrentReader> IDLE_READERS = new ConcurrentLinkedDeque<>();

    private final MemorySegment requests = Arena.ofAuto().allocate(MAX_RANGE_COUNT * REQUEST_BYTES, Long.BYTES);
    private final MemorySegment requestPointers = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, MAX_RANGE_COUNT);
    private final MemorySegment events = Arena.ofAuto().allocate(MAX_RANGE_COUNT * EVENT_BYTES, Long.BYTES);
    private final MemorySegment path = Arena.ofAuto().allocate(MAX_PATH_BYTES);

    /** 0 if the kernel has refused one, by a seccomp filter or {@code fs.aio-max-nr}. */
    private final long contextId;

    private ConcurrentReader() {
        boolean hasContext = LibC.SYSCALL.call(SYS_IO_SETUP, MAX_RANGE_COUNT, events.address(), 0, 0) == 0;
        contextId = hasContext ? events.get(ValueLayout.JAVA_LONG, 0) : 0;
        for (int index = 0; index < MAX_RANGE_COUNT; index++) {
            requestPointers.setAtIndex(ValueLayout.JAVA_LONG, index, requests.address() + (long) index * REQUEST_BYTES);
        }
    }

    static void readRanges(Path directory, List<Disk.Range> ranges, int queueDepth, ObjIntConsumer<Payload> consumer) {
        ConcurrentReader idle = IDLE_READERS.pollFirst();
        ConcurrentReader reader = idle == null ? new ConcurrentReader() : idle;
        if (reader.contextId != 0) {
            MemorySegment buffer = LinuxFile.DIRECT_BUFFERS.acquireBuffer();
            reader.readToBuffer(directory, ranges, queueDepth, buffer, consumer);
            LinuxFile.DIRECT_BUFFERS.releaseBuffer(buffer, System.nanoTime());
        }
        IDLE_READERS.addFirst(reader);
    }

    private void readToBuffer(
            Path directory,
            List<Disk.Range> ranges,
            int queueDepth,
            MemorySegment buffer,
            ObjIntConsumer<Payload> consumer) {
        Map<String, Integer> descriptors = new HashMap<>();
        int[] bufferOffsets = new int[ranges.size()];
        int requestCount = 0;
        int usedBytes = 0;
        for (int index = 0; index < ranges.size() && requestCount < MAX_RANGE_COUNT; index++) {
            Disk.Range range = ranges.get(index);
            int blockBytes = (countSkippedBytes(range) + range.length() + BLOCK_BYTES - 1) & -BLOCK_BYTES;
            int descriptor = descriptors.computeIfAbsent(range.fileName(), name -> openFile(directory + "/" + name));
            if (descriptor >= 0 && blockBytes <= buffer.byteSize() - usedBytes) {
                long base = (long) requestCount++ * REQUEST_BYTES;
                requests.set(ValueLayout.JAVA_LONG, base, index);
                requests.set(ValueLayout.JAVA_INT, base + DESCRIPTOR_OFFSET, descriptor);
                requests.set(ValueLayout.JAVA_LONG, base + ADDRESS_OFFSET, buffer.address() + usedBytes);
                requests.set(ValueLayout.JAVA_LONG, base + LENGTH_OFFSET, blockBytes);
                requests.set(ValueLayout.JAVA_LONG, base + POSITION_OFFSET, range.position() & -BLOCK_BYTES);
                bufferOffsets[index] = usedBytes + countSkippedBytes(range);
                usedBytes += blockBytes;
            }
        }
        int eventCount = 0;
        for (int first = 0; first < requestCount && eventCount == first; first += queueDepth) {
            eventCount += runRequests(first, Math.min(queueDepth, requestCount - first));
        }
        descriptors.values().forEach(ConcurrentReader::closeFile);
        for (long base = 0; base < (long) eventCount * EVENT_BYTES; base += EVENT_BYTES) {
            int index = (int) events.get(ValueLayout.JAVA_LONG, base);
            Disk.Range range = ranges.get(index);
            if (events.get(ValueLayout.JAVA_LONG, base + RESULT_OFFSET) >= countSkippedBytes(range) + range.length()) {
                MemorySegment bytes = buffer.asSlice(bufferOffsets[index], range.length());
                consumer.accept(new Payload(List.of(Unpooled.wrappedBuffer(bytes.asByteBuffer()))), index);
            }
        }
    }

    /** Submits the requests from index {@code first} on. Returns how many the kernel has accepted, once all of those have completed. */
    private int runRequests(int first, int requestCount) {
        int acceptedCount = Math.max(
                0,
                LibC.SYSCALL.call(
                        SYS_IO_SUBMIT,
                        contextId,
                        requestCount,
                        requestPointers.address() + (long) first * Long.BYTES,
                        0));
        for (int eventCount = 0; eventCount < acceptedCount; ) {
            int pendingCount = acceptedCount - eventCount;
            long address = events.address() + (long) (first + eventCount) * EVENT_BYTES;
            int result = LibC.SYSCALL.call(SYS_IO_GETEVENTS, contextId, pendingCount, pendingCount, address);
            if (result < 0) {
                throw new IllegalStateException("io_getevents failed with errno=" + -result);
            }
            eventCount += result;
        }
        return acceptedCount;
    }

    /** Returns the result of {@code open}. */
    private int openFile(String name) {
        path.setString(0, name);
        return LinuxFile.openPath(path, LinuxFile.O_RDONLY_CLOEXEC | LinuxFile.O_DIRECT);
    }

    private static void closeFile(int descriptor) {
        if (descriptor >= 0) {
            LibC.CLOSE.call(descriptor, 0, 0, 0, 0);
        }
    }

    private static int countSkippedBytes(Disk.Range range) {
        return (int) (range.position() % BLOCK_BYTES);
    }
}
