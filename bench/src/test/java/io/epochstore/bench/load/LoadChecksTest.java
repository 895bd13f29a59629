package io.epochstore.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.bench.Fixtures;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.blob.BlobLog;
import io.epochstore.bench.check.OperationKind;
import io.epochstore.bench.check.ProblemLog;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import io.epochstore.net.NettyEventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the real generator against a store with defects, to show that each check can fail. */
class LoadChecksTest {
    private final Workload workload = Fixtures.createWorkload("");
    private final InMemoryStore store = new InMemoryStore();
    private final Thread testThread = Thread.currentThread();
    private final NettyEventLoop loop = new NettyEventLoop("test", exception -> {
        exception.printStackTrace();
        testThread.interrupt();
    });
    private final List<ClientInstance> instances =
            List.of(new ClientInstance(0, loop, store, store), new ClientInstance(1, loop, store, store));
    private final LoadContext context = LoadContext.create(workload, 0, instances, Share.WHOLE);
    private final BlobSet blobs = new BlobSet(context);
    private final ProblemLog problems = new ProblemLog();

    @BeforeEach
    void writePreload() {
        blobs.writePreload();
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void offersExactRateAndFindsNoProblemInCorrectStore() throws InterruptedException {
        SecondStatistics second = LoadRecorder.mergeSeries(runLoad()).getFirst();

        assertThat(second.getOfferedCount()).isEqualTo(1000);
        assertThat(second.getSuccessCount()).isEqualTo(1000);
        assertThat(second.getLatencies(OperationKind.FIND_MISSING).getTotalCount())
                .isBetween(60L, 140L);
        assertThat(blobs.countBlobs()).isGreaterThan(400);
        assertThat(blobs.countLostBlobs(problems)).isZero();
        assertThat(countUnderReplicated()).isZero();
        assertThat(problems.getCounts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "WRONG_BYTES, get wrong_bytes",
        "TRUNCATED_BYTES, get wrong_bytes",
        "FALSE_NOT_FOUND, get false_not_found",
        "FALSE_SAVED, find_missing false_saved",
        "FALSE_MISSING, find_missing false_missing"
    })
    void detectsWrongAnswers(InMemoryStore.Defect defect, String expectedProblem) {
        store.defect = defect;

        assertThat(runLoad()).allMatch(recorder -> recorder.getWrongCount() > 0);
        assertThat(problems.getCounts()).containsKey(expectedProblem);
    }

    @Test
    void countsErrorsAsFailedAndDoesNotExpectTheirBlobs() {
        store.defect = InMemoryStore.Defect.FAILING_WRITES;

        assertThat(runLoad()).allMatch(recorder -> recorder.getFailedCount() > 0 && recorder.getWrongCount() == 0);
        assertThat(blobs.countBlobs()).isEqualTo(202);
    }

    @Test
    void passesThePreloadBarrierOnlyAfterEveryGeneratorHasArrived() throws InterruptedException {
        RunClock clock = RunClock.createStartingIn(0);
        List<PreloadBarrier> barriers = IntStream.range(0, 3)
                .mapToObj(index -> new PreloadBarrier(LoadContext.create(workload, 0, instances, new Share(index, 3))))
                .toList();

        assertThatThrownBy(() -> barriers.get(0).waitForGenerators(clock, 0)).hasMessageContaining("--index [1, 2] ");
        assertThatThrownBy(() -> barriers.get(2).waitForGenerators(clock, 0)).hasMessageContaining("--index [1] ");
        barriers.get(1).waitForGenerators(clock, 0);
        barriers.get(0).waitForGenerators(clock, 0);

        PreloadBarrier laterRun = new PreloadBarrier(LoadContext.create(workload, 1, instances, new Share(0, 3)));
        assertThatThrownBy(() -> laterRun.waitForGenerators(clock, 0)).hasMessageContaining("--index [1, 2] ");
    }

    @Test
    void blamesTheStoreForAMissingBlobOnlyIfItWasRenewedInTime() {
        var nowNanos = new AtomicLong();
        var renewals = new RenewalLog(nowNanos::get, 30);
        nowNanos.set(RunClock.toNanos(20));
        blobs.renewPreload(renewals, problems);
        store.defect = InMemoryStore.Defect.FALSE_MISSING;

        nowNanos.set(RunClock.toNanos(49));
        blobs.renewPreload(renewals, problems);
        renewals.checkNoneExpired();
        assertThat(blobs.getBadCheckCount()).isEqualTo(instances.size());

        nowNanos.set(RunClock.toNanos(80));
        assertThat(renewals.hasOverdueBatch()).isTrue();
        blobs.renewPreload(renewals, problems);
        assertThat(blobs.getBadCheckCount()).isEqualTo(instances.size());
        assertThatThrownBy(renewals::checkNoneExpired).hasMessageContainingAll("invalid", "31 s", "retention_s=30");
    }

    @Test
    void detectsOneLostBlob() {
        runLoad();
        BlobLog log = instances.getLast().acknowledgedBlobs();
        store.blobs.remove(IntStream.range(0, log.getSize())
                .mapToObj(log::getBlob)
                .filter(blob -> context.catalog().getContent(blob.blobId()).size() > 100)
                .findFirst()
                .orElseThrow()
                .digest());

        assertThat(blobs.countLostBlobs(problems)).isEqualTo(1);
    }

    @Test
    void detectsOneMissingCopy() throws InterruptedException {
        store.digestsAbsentFromFirstNode.add(context.preload()
                .streamShare(0, 1)
                .filter(blob -> context.catalog().getContent(blob.blobId()).size() > 100)
                .findFirst()
                .orElseThrow()
                .digest());

        assertThat(countUnderReplicated()).isEqualTo(1);
    }

    @Test
    void countsShedAndUnansweredOperationsAsFailed() {
        store.defect = InMemoryStore.Defect.NO_ANSWERS;
        LoadContext smallContext =
                new LoadContext(0, context.catalog(), context.preload(), instances, Share.WHOLE, 100_000);
        LoadRecorder recorder = new LoadRecorder(0, 1, problems);
        OperationRunner runner = new OperationRunner(smallContext, 0, RunClock.createStartingIn(0), recorder);
        Phase writes = new Phase(1, 0, 1, 0, 1, 0, workload.phases().getFirst().reads());

        CompletableFuture.runAsync(
                        () -> {
                            IntStream.range(0, 100).forEach(_ -> runner.startOperation(writes, 0, 0, () -> {}));
                            runner.abandonOperations();
                        },
                        loop)
                .join();

        recorder.classifyFailures(_ -> false);
        assertThat(recorder.getFailedCount()).isEqualTo(100);
        assertThat(problems.getCounts().get("unanswered")).isBetween(1L, 25L);
    }

    private List<LoadRecorder> runLoad() {
        RunClock clock = RunClock.createStartingIn(workload.warmupSeconds());
        List<LoadRecorder> recorders = List.of(new LoadRecorder(0, 1, problems), new LoadRecorder(1, 1, problems));
        ClosedLoop.runInParallel(
                2, index -> new OpenLoop(context, index, workload, 1, clock, recorders.get(index)).startLoad());
        recorders.forEach(recorder -> recorder.classifyFailures(_ -> false));
        return recorders;
    }

    private long countUnderReplicated() throws InterruptedException {
        return blobs.waitForCopies(
                        () -> Fixtures.createMap(1, 3, 0),
                        RunClock.createStartingIn(0),
                        RunClock.toNanos(0.2),
                        problems)
                .underReplicatedCount();
    }
}
