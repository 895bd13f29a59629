package io.epochstore.acceptance.soak;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.BackgroundLoad;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.bench.blob.BlobContent;
import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.ListResult;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.OperationType;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Writes blobs to a namespace with a retention, and checks promises 2 to 7 of {@code docs/retention.md} for each, on a
 * virtual thread that lasts until the blob has expired. Thread-safe.
 */
final class ExpiringLoad implements AutoCloseable {
    static final String RETENTION_TICK = "1s";

    private static final String NAMESPACE = "expiring";
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final Duration LAST_READ_AGE = Duration.ofSeconds(57);

    /** Long enough that a blob whose renewal was lost has normally expired by its last read. */
    private static final Duration RENEWAL_AGE = Duration.ofSeconds(30);

    /**
     * The normal maximum of 9/8 of the retention and 4 ticks, and over 30 s for elections, which stop the ledger time.
     * A blob that its last read had renewed would still be retained.
     */
    private static final Duration EXPIRED_AGE = Duration.ofSeconds(105);

    private static final Duration WRITE_INTERVAL = Duration.ofMillis(25);
    private static final Duration LISTING_INTERVAL = Duration.ofSeconds(5);

    /** The checks that have passed. Each must occur in a run. */
    private enum Check {
        RETAINED_READ,
        RENEWAL_BY_CHECK,
        RENEWAL_BY_WRITE,
        EXPIRY,
        READ_OF_SHARED_BLOB,
        LISTING
    }

    private final EpochstoreClient writer;
    private final EpochstoreClient reader;
    private final BackgroundLoad permanentLoad;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    /** The {@link System#nanoTime} until which each blob is certainly retained. */
    private final Map<Digest, Long> retainedUntilNanosByDigest = new ConcurrentHashMap<>();

    private final Set<Digest> sharedDigests = ConcurrentHashMap.newKeySet();
    private final Map<Check, AtomicLong> countsByCheck = new EnumMap<>(Check.class);
    private final AtomicLong undecidedCount = new AtomicLong();
    private final AtomicLong expiredBytes = new AtomicLong();
    private final AtomicLong runningTaskCount = new AtomicLong();
    private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private volatile boolean isRunning = true;

    private ExpiringLoad(BackgroundLoad permanentLoad) {
        this.permanentLoad = permanentLoad;
        // Shares the connections, which count as the nodes' file descriptors.
        writer = permanentLoad.getWriter().withNamespace(NAMESPACE);
        reader = permanentLoad.getReader().withNamespace(NAMESPACE);
        for (Check check : Check.values()) {
            countsByCheck.put(check, new AtomicLong());
        }
    }

    /** Creates the namespace, and starts at most 40 new blobs a second. */
    static ExpiringLoad start(ClusterFixture fixture, LoadedCluster cluster) {
        String retention = RETENTION.toSeconds() + "s";
        cluster.admin()
                .runOperation(
                        OperationRequest.ofNamespace(OperationType.CREATE_NAMESPACE, NAMESPACE, null, retention, null),
                        TIMEOUT);
        ExpiringLoad load = fixture.addResource(new ExpiringLoad(cluster.load()));
        load.repeatTask(load::checkLifecycle, WRITE_INTERVAL);
        load.repeatTask(load::checkListing, LISTING_INTERVAL);
        return load;
    }

    /** Returns the number of blobs that only this namespace has. */
    long countOwnBlobs() {
        return listDigests().stream()
                .filter(digest -> !sharedDigests.contains(digest))
                .count();
    }

    /** Ends the writes and renewals. The remaining blobs are still checked. */
    void stop() {
        isRunning = false;
    }

    /** After {@link #stop}, waits until the last blob has expired, and asserts that the namespace is empty. */
    void verifyExpiry() {
        Polling.waitUntil("the last expiry", EXPIRED_AGE.plus(TIMEOUT), () -> runningTaskCount.get() == 0);
        assertNoErrors();
        assertThat(listDigests()).as("the listing after the last expiry").isEmpty();
        assertThat(countsByCheck)
                .allSatisfy((check, count) -> assertThat(count).as("%s", check).hasPositiveValue());
    }

    void assertNoErrors() {
        assertThat(wrongAnswers).as("wrong answers in namespace=" + NAMESPACE).isEmpty();
        assertThat(failures).as("failed operations in namespace=" + NAMESPACE).isEmpty();
    }

    String formatSummary() {
        return "passed_checks=%s expired_mib=%d undecided=%d wrong=%d failed=%d"
                .formatted(
                        countsByCheck,
                        expiredBytes.get() >> 20,
                        undecidedCount.get(),
                        wrongAnswers.size(),
                        failures.size());
    }

    @Override
    public void close() {
        stop();
        executor.shutdownNow();
    }

    /** Starts {@code task} once in each {@code interval}, without waiting for the earlier ones. */
    private void repeatTask(Runnable task, Duration interval) {
        startTask(() -> {
            while (isRunning) {
                startTask(task);
                Polling.sleep(interval);
            }
        });
    }

    private void startTask(Runnable task) {
        runningTaskCount.incrementAndGet();
        executor.execute(() -> {
            try {
                task.run();
            } catch (AssertionError e) {
                wrongAnswers.add(e.getMessage());
            } catch (RuntimeException e) {
                failures.add(e.toString());
            } finally {
                runningTaskCount.decrementAndGet();
            }
        });
    }

    private void checkLifecycle() {
        RandomGenerator random = new SplittableRandom();
        boolean isShared = random.nextInt(16) == 0;
        var content = new BlobContent(random.nextLong(), chooseSize(random));
        long startNanos = System.nanoTime();
        var saved = writer.put(content.generateBytes(0, (int) content.size()));
        long lastRenewalEndNanos = System.nanoTime();
        var blob = new SavedBlob(saved.digest(), content, saved.epoch());
        retainedUntilNanosByDigest.put(blob.digest(), startNanos + RETENTION.toNanos());
        if (isShared) {
            sharedDigests.add(blob.digest());
            permanentLoad.getWriter().put(blob.generateBytes());
            permanentLoad.recordBlob(blob);
        }
        checkRead(blob);

        while (random.nextInt(4) == 0) {
            sleepUntil(startNanos + RENEWAL_AGE.toNanos());
            if (!isRunning) {
                break;
            }
            long renewalStartNanos = System.nanoTime();
            if (renewBlob(blob, random.nextBoolean())) {
                startNanos = renewalStartNanos;
                retainedUntilNanosByDigest.put(blob.digest(), startNanos + RETENTION.toNanos());
            }
            lastRenewalEndNanos = System.nanoTime();
        }
        sleepUntil(startNanos + LAST_READ_AGE.toNanos());
        checkRead(blob);

        sleepUntil(lastRenewalEndNanos + EXPIRED_AGE.toNanos());
        retainedUntilNanosByDigest.remove(blob.digest());
        checkExpired(blob);
        if (isShared) {
            assertThat(findContent(blob))
                    .as("whether %s is found, which the default namespace retains", blob)
                    .isTrue();
            recordCheck(Check.READ_OF_SHARED_BLOB);
        } else {
            expiredBytes.addAndGet(content.size());
        }
    }

    /** The store frees these sizes by deleting a file, by punching a hole and by compacting a segment. */
    private static int chooseSize(RandomGenerator random) {
        if (random.nextInt(512) == 0) {
            return 3 << 20;
        }
        return random.nextInt(32) == 0 ? 2 * Limits.MAX_INLINE_BYTES : random.nextInt(16, 512);
    }

    /** Returns whether the blob is certainly renewed. */
    private boolean renewBlob(SavedBlob blob, boolean usesWrite) {
        if (usesWrite) {
            writer.put(blob.generateBytes());
            recordCheck(Check.RENEWAL_BY_WRITE);
            return true;
        }
        ExistenceResult.Checked result = checkExistence(blob);
        if (result.missing().isEmpty()) {
            recordCheck(Check.RENEWAL_BY_CHECK);
            return true;
        }
        assertThat(result.undecided().isEmpty() && isRetained(blob.digest()))
                .as("whether a check lists %s as missing within its retention", blob)
                .isFalse();
        return false;
    }

    private void checkRead(SavedBlob blob) {
        boolean isFound = findContent(blob);
        if (isRetained(blob.digest())) {
            assertThat(isFound)
                    .as("whether %s is found within its retention", blob)
                    .isTrue();
            recordCheck(Check.RETAINED_READ);
        }
    }

    private void checkExpired(SavedBlob blob) {
        ExistenceResult.Checked result = checkExistence(blob);
        assertThat(result.missing())
                .as("the missing blobs, %s after the last write or check of %s", EXPIRED_AGE, blob)
                .containsExactly(blob.digest());
        if (result.undecided().isEmpty()) {
            recordCheck(Check.EXPIRY);
        }
    }

    private void checkListing() {
        Set<Digest> absentDigests = new HashSet<>(retainedUntilNanosByDigest.keySet());
        absentDigests.removeAll(listDigests());
        assertThat(absentDigests)
                .filteredOn(this::isRetained)
                .as("the retained blobs that a listing lacks")
                .isEmpty();
        recordCheck(Check.LISTING);
    }

    private ExistenceResult.Checked checkExistence(SavedBlob blob) {
        ExistenceResult.Checked result = reader.findMissing(List.of(blob.digest()));
        undecidedCount.addAndGet(result.undecided().size());
        return result;
    }

    /** Returns whether the blob is found, and asserts that it then has the saved bytes. */
    private boolean findContent(SavedBlob blob) {
        try {
            assertThat(blob.matchesBytes(reader.get(blob.digest())))
                    .as("whether %s has the saved bytes", blob)
                    .isTrue();
            return true;
        } catch (BlobNotFoundException _) {
            return false;
        }
    }

    private Set<Digest> listDigests() {
        Set<Digest> digests = new HashSet<>();
        Digest afterDigest = null;
        do {
            ListResult.Page page = reader.listBlobs(afterDigest);
            for (var blob : page.blobs()) {
                if (!digests.add(blob.digest())) {
                    wrongAnswers.add("a listing has digest=%s twice".formatted(blob.digest()));
                }
            }
            afterDigest = page.nextAfterDigest();
        } while (afterDigest != null);
        return digests;
    }

    private boolean isRetained(Digest digest) {
        Long retainedUntilNanos = retainedUntilNanosByDigest.get(digest);
        return retainedUntilNanos != null && System.nanoTime() - retainedUntilNanos < 0;
    }

    private void recordCheck(Check check) {
        Objects.requireNonNull(countsByCheck.get(check)).incrementAndGet();
    }

    private static void sleepUntil(long timeNanos) {
        Polling.sleep(Duration.ofNanos(Math.max(0, timeNanos - System.nanoTime())));
    }
}
