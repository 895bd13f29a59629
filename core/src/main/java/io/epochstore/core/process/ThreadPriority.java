package io.epochstore.core.process;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Lets the threads that move bulk content yield to the event loops when CPUs are scarce. Java's own priorities have no effect on
 * Linux, and this class has none elsewhere. See {@code journal/tls.md}.
 */
public final class ThreadPriority {
    private static final CFunction SET_SCHEDULER = new CFunction("sched_setscheduler");
    private static final CFunction SYSCALL = new CFunction("syscall");
    private static final int SYS_SCHED_SETATTR = System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
    private static final int SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;
    private static final long SHORT_SLICE_NANOS = 300_000;
    private static final int SCHED_IDLE = 5;
    private static final int CALLING_THREAD = 0;

    /**
     * Gives such a thread only the CPU time that no other needs, which about halves the p99 of small requests beside transfers that
     * saturate the CPUs. It is off by default, since any other load that saturates them then stops the transfers. Turn it on for a
     * dedicated machine whose small requests leave spare CPU time. See {@code journal/bulk-transfers.md}.
     */
    private static final boolean USES_IDLE_POLICY = Boolean.getBoolean("epochstore.bulk.idle");

    /** Set only on the threads that have a low priority. */
    private static final ThreadLocal<@Nullable YieldPacer> YIELD_PACER = new ThreadLocal<>();

    private ThreadPriority() {}

    /** Only the {@link StarvationGuard} suspends it. The threads that this one starts inherit it. */
    public static void lowerCurrentThread() {
        YIELD_PACER.set(new YieldPacer(System.nanoTime()));
        StarvationGuard.SHARED.addCurrentThread();
        if (USES_IDLE_POLICY && SET_SCHEDULER.isSupported()) {
            try (Arena arena = Arena.ofConfined()) {
                // A struct sched_param with the priority 0, which this policy requires.
                SET_SCHEDULER.call(
                        CALLING_THREAD,
                        SCHED_IDLE,
                        arena.allocate(Integer.BYTES).address(),
                        0,
                        0);
            }
        }
    }

    /**
     * Lets the calling thread preempt one with the default slice of about 3 ms when it wakes, without a larger share of the CPU. It needs
     * no privilege, and has an effect from Linux 6.12. The threads that this one starts keep the default. A thread to which an operator
     * has given another policy or a negative nice value is left alone. See {@code journal/thread-priorities.md}.
     */
    public static void shortenTimeSlice() {
        if (!SYSCALL.isSupported()) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            if (SYSCALL.call(SYS_SCHED_GETATTR, CALLING_THREAD, attributes.address(), ATTRIBUTE_BYTES, 0) == 0
                    && attributes.get(ValueLayout.JAVA_INT, POLICY_OFFSET) == SCHED_OTHER
                    && attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) >= 0) {
                attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
                SYSCALL.call(SYS_SCHED_SETATTR, CALLING_THREAD, attributes.address(), 0, 0);
            }
        }
    }

    /**
     * Offers the CPU to other threads if the calling one has a low priority, and the process serves small requests. Bulk work calls this between its pieces. A thread that
     * fails to preempt it on waking would otherwise wait for the scheduler's next tick, which is up to 4 ms away whatever the
     * priorities are. See {@code journal/bulk-transfers.md}.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    public static void yieldCpu() {
        YieldPacer pacer = YIELD_PACER.get();
        if (pacer == null || StarvationGuard.SHARED.isLowPrioritySuspended()) {
            return;
        }
        long startNanos = System.nanoTime();
        if (pacer.isDue(startNanos) && SmallRequestTracker.SHARED.hasRecentRequest(startNanos)) {
            Thread.yield();
            pacer.recordYield(startNanos, System.nanoTime());
        }
    }

    /** Returns a factory whose threads call {@link #shortenTimeSlice} when they start. */
    public static ThreadFactory createShortSliceFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            shortenTimeSlice();
            task.run();
        });
    }

    /** Returns a factory whose threads lower their priority when they start. */
    public static ThreadFactory createLowPriorityFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            lowerCurrentThread();
            task.run();
        });
    }
}
