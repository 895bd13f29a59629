package io.epochstore.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Claim;
import io.epochstore.core.ClaimUsage;
import io.epochstore.core.PartitionUsage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageReporterTest {
    @Test
    void reportOfAllGenerationsOfAllNamespacesIsSplitIntoBoundedParts() {
        List<ClaimUsage> claims = IntStream.range(0, 1024 * 256)
                .mapToObj(index -> new ClaimUsage(new Claim(index / 256, 1024 + index % 256), 1, 100))
                .toList();
        List<ClaimUsage> weightedClaims = claims.subList(0, 100_000);
        List<PartitionUsage> partitions = List.of(new PartitionUsage(0, 1, 100));

        List<UsageReporter.Usage> parts =
                UsageReporter.splitReport(7, partitions, claims, new TreeMap<>(Map.of(0, 3)), weightedClaims);

        assertThat(parts)
                .allMatch(usage -> usage.claimUsage().size()
                                + usage.part().weightedClaimUsage().size()
                        <= UsageReporter.MAX_PART_ENTRIES);
        assertThat(parts.stream().flatMap(usage -> usage.claimUsage().stream()).toList())
                .isEqualTo(claims);
        assertThat(parts.stream()
                        .flatMap(usage -> usage.part().weightedClaimUsage().stream())
                        .toList())
                .isEqualTo(weightedClaims);
        assertThat(parts).filteredOn(usage -> usage.partitionUsage() != null).containsExactly(parts.getLast());
        assertThat(parts.getLast().part().index()).isEqualTo(parts.size() - 1);
    }
}
