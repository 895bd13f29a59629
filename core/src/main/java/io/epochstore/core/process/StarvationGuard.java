package io.epochstore.core.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Suspends the low priority of the bulk threads while it starves a gateway's large transfers. Linux bounds a thread's share only relative to
 * each other runnable thread, so small requests or compilers that saturate the CPUs leave it 1 to 2% of one. Thread-safe. See {@code
 * journal/bugs/small-grpc-calls-starve-large-calls.md}.
 */
public final class StarvationGuard {
    public static final StarvationGuard SHARED = new StarvationGuard();

    /** Such a thread still gets a tenth of a CPU that it shares with one busy loop. */
    static final int LOW_NICE_VALUE = 10;

    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    /** The low priority then returns for at least one sample, since only that shows whether it still starves the threads. */
    private static final Duration SUSPENSION_TIME = Duration.ofSeconds(2);

    /** The threads are sampled for this long after the start of a transfer. */
    private static final Duration SAMPLING_TIME = Duration.ofSeconds(30);

    /** Transfers that only compete with each other wait less, unless a CPU has over 20 of their threads. */
    private static final int MIN_WAIT_TO_RUN_RATIO = 20;

    private static final CFunction GET_PRIORITY = new CFunction("getpriority");
    private static final CFunction SET_PRIORITY = new CFunction("setpriority");
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    /** The directory in {@code /proc} of each bulk thread. */
    private final Map<Thread, Path> directoriesByThread = new ConcurrentHashMap<>();

    private volatile boolean hasNewTransfer;
    private volatile int niceValue = LOW_NICE_VALUE;

    StarvationGuard() {}

    /** Starts the sampling thread, and returns it. The calling thread must have the normal priority. */
    public Thread startControl() {
        return Thread.ofPlatform().name("starvation-guard").daemon().start(() -> {
            try {
                if (GET_PRIORITY.isSupported()) {
                    controlThreads(Math.max(0, GET_PRIORITY.call(PRIO_PROCESS, CALLING_THREAD, 0, 0, 0)));
                }
            } catch (InterruptedException _) {
                setNiceValue(LOW_NICE_VALUE);
            }
        });
    }

    /** Called when a client's large transfer or check starts. Without one, the bulk threads do background work, which may starve. */
    public void recordTransfer() {
        if (!hasNewTransfer) {
            hasNewTransfer = true;
        }
    }

    /** Gives the calling thread the present priority of the bulk threads, and every later one. */
    void addCurrentThread() {
        if (!SET_PRIORITY.isSupported()) {
            return;
        }
        directoriesByThread.keySet().removeIf(thread -> !thread.isAlive());
        try {
            directoriesByThread.put(Thread.currentThread(), SchedulerSample.OWN_DIRECTORY.toRealPath());
        } catch (IOException _) {
            // Without /proc the thread keeps the low priority.
            SET_PRIORITY.call(PRIO_PROCESS, CALLING_THREAD, LOW_NICE_VALUE, 0, 0);
            return;
        }
        // Without a lock, whose holder could starve. setNiceValue finds this thread, or has changed niceValue before it
        // is read again.
        int appliedValue;
        do {
            appliedValue = niceValue;
            SET_PRIORITY.call(PRIO_PROCESS, CALLING_THREAD, appliedValue, 0, 0);
        } while (appliedValue != niceValue);
    }

    boolean isLowPrioritySuspended() {
        return niceValue != LOW_NICE_VALUE;
    }

    /** Whether the threads that have a sample in both maps were starved in between. */
    static <K> boolean isStarved(Map<K, SchedulerSample> earlierSamples, Map<K, SchedulerSample> laterSamples) {
        long runNanos = 0;
        long waitNanos = 0;
        for (Map.Entry<K, SchedulerSample> entry : laterSamples.entrySet()) {
            SchedulerSample earlier = earlierSamples.getOrDefault(entry.getKey(), entry.getValue());
            runNanos += entry.getValue().runNanos() - earlier.runNanos();
            waitNanos += entry.getValue().waitNanos() - earlier.waitNanos();
        }
        return waitNanos >= SAMPLE_INTERVAL.toNanos() / 2 && waitNanos >= MIN_WAIT_TO_RUN_RATIO * runNanos;
    }

    private void controlThreads(int normalNiceValue) throws InterruptedException {
        long samplingEndNanos = System.nanoTime();
        Map<Path, SchedulerSample> lastSamples = Map.of();
        while (normalNiceValue < LOW_NICE_VALUE) {
            Thread.sleep(SAMPLE_INTERVAL);
            if (hasNewTransfer) {
                hasNewTransfer = false;
                samplingEndNanos = System.nanoTime() + SAMPLING_TIME.toNanos();
            }
            Map<Path, SchedulerSample> samples = samplingEndNanos - System.nanoTime() > 0 ? sampleThreads() : Map.of();
            if (isStarved(lastSamples, samples)) {
                setNiceValue(normalNiceValue);
                Thread.sleep(SUSPENSION_TIME);
                setNiceValue(LOW_NICE_VALUE);
                samples = sampleThreads();
            }
            lastSamples = samples;
        }
    }

    private Map<Path, SchedulerSample> sampleThreads() {
        Map<Path, SchedulerSample> samples = new HashMap<>();
        for (Path directory : listDirectories()) {
            try {
                samples.put(directory, SchedulerSample.read(directory));
            } catch (IOException _) {
                // The thread has ended, or the system has no scheduler statistics.
            }
        }
        return samples;
    }

    /** Raising a priority needs root or an {@code RLIMIT_NICE} of 20, which the systemd units set. Otherwise only the yields stop. */
    private void setNiceValue(int newValue) {
        niceValue = newValue;
        for (Path directory : listDirectories()) {
            SET_PRIORITY.call(
                    PRIO_PROCESS, Integer.parseInt(directory.getFileName().toString()), newValue, 0, 0);
        }
    }

    /** Omits the threads that have ended, since another process may have their IDs. */
    private List<Path> listDirectories() {
        directoriesByThread.keySet().removeIf(thread -> !thread.isAlive());
        return List.copyOf(directoriesByThread.values());
    }
}
