package io.epochstore.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs seeds of the {@link MemberChangeCampaign}. docs/fault-tests.md has the command for a long run. */
class MemberChangeCampaignTest {
    private static final long FIRST_SEED = Long.getLong("campaign.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("campaign.seedCount", 6);
    private static final int CONCURRENCY = Integer.getInteger("campaign.concurrency", 6);

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void keepsOneHistory() throws Exception {
        List<Long> failedSeeds = new ArrayList<>();
        int voterChangeCount = 0;
        try (ExecutorService threads = Executors.newFixedThreadPool(CONCURRENCY)) {
            List<Future<MemberChangeCampaign.Result>> runs = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(seed -> threads.submit(() -> runSeed(seed)))
                    .toList();
            for (int index = 0; index < SEED_COUNT; index++) {
                MemberChangeCampaign.Result result = runs.get(index).get();
                voterChangeCount += result.voterChangeCount();
                if (!result.violations().isEmpty()) {
                    failedSeeds.add(FIRST_SEED + index);
                }
            }
        }

        System.out.printf(
                "seedCount=%d voterChangeCount=%d failedSeeds=%s%n", SEED_COUNT, voterChangeCount, failedSeeds);
        assertThat(failedSeeds).isEmpty();
        assertThat(voterChangeCount).isPositive();
    }

    private MemberChangeCampaign.Result runSeed(long seed) throws Exception {
        Path seedDirectory = directory.resolve("seed-" + seed);
        MemberChangeCampaign.Result result = new MemberChangeCampaign(seed, seedDirectory).runCampaign();
        FileUtils.deleteFully(seedDirectory);
        System.out.printf("seed=%d %s%n", seed, result.violations().isEmpty() ? "passed" : result);
        return result;
    }
}
