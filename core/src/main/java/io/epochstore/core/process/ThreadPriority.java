package io.epochstore.core.process;

import java.util.concurrent.ThreadFactory;

/**
 * Lets the threads that move bulk content yield to the event loops when CPUs are scarce. Java's own priorities have no effect on
 * Linux, and this class has none elsewhere. See {@code journal/tls.md}.
 */
public final class ThreadPriority {
    private static final CFunction SET_PRIORITY = new CFunction("setpriority");
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    /** Such a thread still gets a tenth of a CPU that it shares with a busy loop. */
    private static final int NICE_VALUE = 10;

    private ThreadPriority() {}

    /** Cannot be undone, and the threads that this one starts inherit it. */
    public static void lowerCurrentThread() {
        if (SET_PRIORITY.isSupported()) {
            SET_PRIORITY.call(PRIO_PROCESS, CALLING_THREAD, NICE_VALUE, 0, 0);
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
