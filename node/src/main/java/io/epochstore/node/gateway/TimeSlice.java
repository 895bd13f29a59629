package io.epochstore.node.gateway;

import io.epochstore.core.process.CFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for a short time slice, with which a thread that wakes up preempts those that hash and encrypt large transfers.
 * Unlike a priority, it changes no thread's share of the CPUs. Kernels before 6.12 ignore it.
 */
public final class TimeSlice {
    private static final Logger LOG = LoggerFactory.getLogger(TimeSlice.class);

    private static final long SLICE_NANOS = 300_000;

    /** The C library has no wrapper for the two calls before version 2.41. */
    private static final CFunction SYSCALL = new CFunction("syscall");

    private static final int SYS_SCHED_SETATTR = System.getProperty("os.arch").equals("amd64") ? 314 : 274;
    private static final int SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int RUNTIME_OFFSET = 24;

    /** Keeps the workers that the thread starts from inheriting the slice. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private TimeSlice() {}

    /** Shortens the slice of the calling thread, where the system supports that. */
    public static void shortenSlice() {
        if (!SYSCALL.isSupported()) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            int result = SYSCALL.call(SYS_SCHED_GETATTR, 0, attributes.address(), ATTRIBUTE_BYTES, 0);
            if (result == 0) {
                attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
                result = SYSCALL.call(SYS_SCHED_SETATTR, 0, attributes.address(), 0, 0);
            }
            if (result < 0) {
                LOG.debug("the thread keeps its time slice: errno={}", -result);
            }
        }
    }
}
