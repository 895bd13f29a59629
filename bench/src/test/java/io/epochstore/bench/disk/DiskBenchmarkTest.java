package io.epochstore.bench.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.bench.load.SecondStatistics;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskBenchmarkTest {
    private static final long COMMIT_INTERVAL_NANOS = 1_000_000;

    /** 100 PUTs of 1,000 bytes in 0.2 s, and a settle timeout of the same length. */
    private static final Workload WORKLOAD = new Workload(
            "disk",
            1,
            new Workload.ClusterShape(4, 4, 1, Map.of()),
            0,
            0,
            0.2,
            1,
            List.of(new Workload.SizeBucket(1, 1000, 1000)),
            List.of(new Phase(0.2, 1000, 0.5, 0.5, 1, 0, new Phase.ReadChoice(0, 0, 0, 0, 0, 0))),
            List.of(),
            0);

    @Test
    void writesThreeCopiesAndTheShareOfMovedBytes(@TempDir Path directory) throws Exception {
        DiskReport report = new DiskBenchmark(WORKLOAD, directory, COMMIT_INTERVAL_NANOS).runWorkload(2, 2 << 20);

        assertThat(report.bytesWritten()).isEqualTo(200 * 3 * 1064 + (1 << 20));
        assertThat(report.worstWindowPutP99Ms()).isPositive();
    }

    @Test
    void reportsFailedAppend(@TempDir Path directory) {
        var benchmark = new DiskBenchmark(WORKLOAD, directory.resolve("missing"), COMMIT_INTERVAL_NANOS);

        assertThatThrownBy(() -> benchmark.runWorkload(1, 0)).hasMessageContaining("NoSuchFileException");
    }

    @Test
    void findsSlowPutsAcrossWindowBoundary() {
        List<Histogram> seconds =
                Stream.generate(SecondStatistics::createHistogram).limit(10).toList();
        seconds.forEach(second -> second.recordValueWithCount(1_000, 100));
        seconds.get(4).recordValueWithCount(30_000, 4);
        assertThat(DiskReport.summarize(seconds, List.of()).latencyPassed()).isTrue();

        seconds.get(5).recordValueWithCount(30_000, 4);
        assertThat(DiskReport.summarize(seconds, List.of()).latencyPassed()).isFalse();
    }
}
