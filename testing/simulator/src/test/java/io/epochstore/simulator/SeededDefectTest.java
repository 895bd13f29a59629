package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.Violation;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SeededDefectTest {
    /** Runs inside the patched class loader, so it shares only JDK types with the test. */
    public static final class Search implements Function<Optional<String>, Optional<String>> {
        /** The rarest defect violates an invariant in about 1 of 200 seeds. */
        private static final int MAX_SEED_COUNT = 1000;

        private static final int BATCH_SEED_COUNT = 20;

        /** Returns the first violation of a safety invariant in the named schedule or, without one, in the seeds. */
        @Override
        public Optional<String> apply(Optional<String> scheduleName) {
            if (scheduleName.isPresent()) {
                String name = scheduleName.get();
                if (RetentionSchedule.SCHEDULES.containsKey(name)) {
                    return describeViolation("'" + name + "'", RetentionSchedule.runSchedule(name));
                }
                if (VerificationSchedule.SCHEDULES.containsKey(name)) {
                    return describeViolation("'" + name + "'", VerificationSchedule.runSchedule(name));
                }
                String steps = ScriptedSchedule.loadCounterexamples().get(name);
                return describeViolation(
                        "'" + name + "'",
                        steps == null ? RepairSchedule.runSchedule(name) : ScriptedSchedule.runSchedule(steps, null));
            }
            Optional<String> finding = Optional.empty();
            for (int firstSeed = 0; finding.isEmpty() && firstSeed < MAX_SEED_COUNT; firstSeed += BATCH_SEED_COUNT) {
                finding = LongStream.range(firstSeed, firstSeed + BATCH_SEED_COUNT)
                        .parallel()
                        .mapToObj(seed -> describeViolation("seed " + seed, RunResult.runSeed(seed, null)))
                        .flatMap(Optional::stream)
                        .findFirst();
            }
            return finding;
        }

        /** A patch could crash or stall the cluster by accident, which would say nothing about the checks. */
        private static Optional<String> describeViolation(String run, RunResult result) {
            return Optional.ofNullable(result.violation())
                    .map(Violation::getInvariant)
                    .filter(invariant -> invariant != Invariant.NO_CRASH && invariant != Invariant.LIVENESS)
                    .map(invariant -> invariant + " in " + run);
        }
    }

    /** {@code bin/test} divides the defects among several JVMs. */
    static Stream<SeededDefect> listDefects() {
        int shardCount = Integer.getInteger("shard.count", 1);
        int shardIndex = Integer.getInteger("shard.index", 0);
        return Stream.of(SeededDefect.values())
                .gather(Gatherers.windowFixed(shardCount))
                .flatMap(window -> window.stream().skip(shardIndex).limit(1));
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    @SuppressWarnings("unchecked")
    void findsDefect(SeededDefect defect, @TempDir Path outputDirectory) throws Exception {
        ClassLoader loader = SourcePatch.createClassLoader(defect.listPatches(), outputDirectory);
        var search = (Function<Optional<String>, Optional<String>>)
                loader.loadClass(Search.class.getName()).getConstructor().newInstance();

        Optional<String> finding = search.apply(defect.findScheduleName());

        assertThat(finding).as("a violation with %s", defect).isPresent();
        System.out.println(defect + ": " + finding.orElseThrow());
    }

    @Test
    void failsWhenPatchNoLongerApplies() {
        assertThatThrownBy(() -> new SourcePatch("core.Digest", "a + b", "a - b").applyTo("return b + a;"))
                .hasMessageContainingAll("core.Digest", "no longer applies", "matchCount=0");
    }
}
