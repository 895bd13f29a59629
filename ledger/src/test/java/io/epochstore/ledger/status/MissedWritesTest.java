package io.epochstore.ledger.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.PartitionUsage;
import io.epochstore.core.map.UsageWeight;
import org.junit.jupiter.api.Test;

class MissedWritesTest {
    @Test
    void boundIncludesWhatALaggingMemberLacks() {
        MissedWrites missedWrites = compareMembers(1200, 1200, 0);

        assertThat(missedWrites.computeMaxSize(new NamespaceUsage.Size(800, 80_000)))
                .isEqualTo(new NamespaceUsage.Size(1200, 120_000));
        assertThat(missedWrites.getMissingFraction()).isBetween(0.33, 0.34);
    }

    @Test
    void writesBetweenReportsHardlyRaiseTheBoundOfASmallNamespace() {
        MissedWrites missedWrites = compareMembers(1_000_000, 1_000_000, 999_000);

        assertThat(missedWrites.computeMaxSize(new NamespaceUsage.Size(10, 1000)))
                .isEqualTo(new NamespaceUsage.Size(10, 1000));
    }

    private static MissedWrites compareMembers(long... blobCounts) {
        var missedWrites = new MissedWrites(1);
        for (long blobCount : blobCounts) {
            missedWrites.addReport(new PartitionUsage(0, blobCount, 100 * blobCount), UsageWeight.DEFAULT);
        }
        missedWrites.finishPartition(0, UsageWeight.TOTAL);
        return missedWrites;
    }
}
