package io.epochstore.ledger.raft.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.ledger.raft.quorum.QuorumSimulation.Mutation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class QuorumPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("quorum.seedCount", 3000);
    private static final int MAX_MUTATION_SEED_COUNT = 100_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void neverForksWithOneOldDisk(int voterCount) {
        long entryCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var simulation = new QuorumSimulation(seed, voterCount, Mutation.NONE);
            assertThat(simulation.findFork()).as("a fork with seed=%d", seed).isFalse();
            entryCount += simulation.getCommittedEntryCount();
        }
        assertThat(entryCount).as("the committed entries").isGreaterThan(SEED_COUNT);
    }

    /** Shows that the simulation reaches the cases for which each clause exists. */
    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void forksWithAMutation(Mutation mutation) {
        assertThat(IntStream.range(0, MAX_MUTATION_SEED_COUNT)
                        .anyMatch(seed -> new QuorumSimulation(seed, 3, mutation).findFork()))
                .isTrue();
    }
}
