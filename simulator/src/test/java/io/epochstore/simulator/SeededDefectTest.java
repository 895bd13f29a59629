package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.Violation;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeededDefectTest {
    /** Runs inside the patched class loader, so it shares only JDK types with the test. */
    public static final class Search implements Supplier<Optional<String>> {
        private static final int MAX_SEED_COUNT = 3000;

        /** Returns the first violation of a safety invariant, from the schedules and the seeds in turn. */
        @Override
        public Optional<String> get() {
            Iterator<Map.Entry<String, String>> schedules =
                    ScriptedSchedule.loadCounterexamples().entrySet().iterator();
            Optional<String> finding = Optional.empty();
            for (int seed = 0; seed < MAX_SEED_COUNT && finding.isEmpty(); seed++) {
                finding = describeViolation("seed " + seed, RunResult.runSeed(seed, null));
                if (finding.isEmpty() && schedules.hasNext()) {
                    Map.Entry<String, String> schedule = schedules.next();
                    finding = describeViolation(
                            "'" + schedule.getKey() + "'", ScriptedSchedule.runSchedule(schedule.getValue(), null));
                }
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

    @ParameterizedTest
    @EnumSource
    @SuppressWarnings("unchecked")
    void findsDefect(SeededDefect defect, @TempDir Path outputDirectory) throws Exception {
        ClassLoader loader = defect.getPatch().createClassLoader(outputDirectory);
        var search = (Supplier<Optional<String>>)
                loader.loadClass(Search.class.getName()).getConstructor().newInstance();

        Optional<String> finding = search.get();

        assertThat(finding).as("a violation with %s", defect).isPresent();
        System.out.println(defect + ": " + finding.orElseThrow());
    }

    @Test
    void failsWhenPatchNoLongerApplies() {
        assertThatThrownBy(() -> new SourcePatch("core.Digest", "a + b", "a - b").applyTo("return b + a;"))
                .hasMessageContainingAll("core.Digest", "no longer applies", "matchCount=0");
    }
}
