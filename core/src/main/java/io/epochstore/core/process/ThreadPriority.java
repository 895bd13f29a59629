package io.epochstore.core.process;

import java.lang.foreign.Arena;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Lets the threads that move bulk content yield to the event loops when CPUs are scarce. Java's own priorities have no effect on
 * Linux, and this class has none elsewhere. See {@code journal/tls.md}.
 */
public final class ThreadPriority {
    private static final CFunction SET_PRIORITY = new CFunction("setpriority");
    private static final CFunction SET_SCHEDULER = new CFunction("sched_setscheduler");
    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_IDLE = 5;
    private static final int CALLING_THREAD = 0;

    /** Such a thread still gets a tenth of a CPU that it shares with a busy loop. */
    private static final int NICE_VALUE = 10;

    /**
     * Gives such a thread only the CPU time that no other needs, which about halves the p99 of small requests beside transfers that
     * saturate the CPUs. It is off by default, since any other load that saturates them then stops the transfers. Turn it on for a
     * dedicated machine whose small requests leave spare CPU time. See {@code journal/bulk-transfers.md}.
     */
    private static final boolean USES_IDLE_POLICY = Boolean.getBoolean("epochstore.bulk.idle");

    /** Set only on the threads that have a low priority. */
    private static final ThreadLocal<@Nullable YieldPacer> YIELD_PACER = new ThreadLocal<>();

    private ThreadPriority() {}

    /** Cannot be undone, and the threads that this one starts inherit it. */
    public static void lowerCurrentThread() {
        YIELD_PACER.set(new YieldPacer(System.nanoTime()));
        if (SET_PRIORITY.isSupported()) {
            SET_PRIORITY.call(PRIO_PROCESS, CALLING_THREAD, NICE_VALUE, 0, 0);
        }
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
     * Offers the CPU to other threads if the calling one has a low priority, and the process serves small requests. Bulk work calls this between its pieces. A thread that
     * fails to preempt it on waking would otherwise wait for the scheduler's next tick, which is up to 4 ms away whatever the
     * priorities are. See {@code journal/bulk-transfers.md}.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    public static void yieldCpu() {
        YieldPacer pacer = YIELD_PACER.get();
        if (pacer == null) {
            return;
        }
        long startNanos = System.nanoTime();
        if (pacer.isDue(startNanos) && SmallRequestTracker.SHARED.hasRecentRequest(startNanos)) {
            Thread.yield();
            pacer.recordYield(startNanos, System.nanoTime());
        }
    }

    /** Returns a factory whose threads lower their priority when they start. */
    public static ThreadFactory createLowPriorityFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            lowerCurrentThread();
            task.run();
        });
    }
}
