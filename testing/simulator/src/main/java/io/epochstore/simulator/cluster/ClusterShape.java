package io.epochstore.simulator.cluster;

import io.epochstore.core.settings.Settings;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The size and settings with which a simulated cluster is created.
 *
 * @param nodeCount the nodes of the first placement
 * @param spareCount further nodes that run and are {@code PENDING}
 */
public record ClusterShape(
        int nodeCount, int spareCount, int rackCount, int memberCount, int partitionBits, Settings settings) {
    /** Returns a small cluster, with timeouts so short that a run of half a minute passes them often. */
    public static ClusterShape drawShape(Environment environment, int minNodeCount) {
        RandomGenerator random = environment.random;
        Settings settings = Settings.DEFAULTS
                .withValue("down_timeout", environment.pickElement(List.of("1500ms", "2s", "4s")))
                .withValue("repair_delay", environment.pickElement(List.of("1s", "4s", "10m")))
                .withValue("scrub_rate", environment.pickElement(List.of("0", "8MiB")))
                .withValue("maintenance_timeout", environment.pickElement(List.of("4s", "1h")))
                .withValue("repair_node_rate", environment.pickElement(List.of("1GiB", "1GiB", "1MiB")))
                // Derived from the seed, so that it changes no other draw.
                .withValue("verification_max_age", environment.seed % 5 == 4 ? "3s" : "0")
                .withValue("retention_tick", "200ms")
                .withValue("undo_period", "400ms")
                // With the small waves, other nodes share the refill of an empty disk.
                .withValue("wave_size", environment.pickElement(List.of("16MiB", "1")))
                // At the low rate, two nodes relay the probes of all others.
                .withValue("majority_probe_rate", environment.pickElement(List.of("40000", "40000", "500")));
        boolean isLarge = environment.drawChance(0.02);
        return new ClusterShape(
                isLarge ? random.nextInt(8, 16) : random.nextInt(minNodeCount, 7),
                random.nextInt(3),
                random.nextInt(1, 5),
                environment.drawChance(0.1) ? 5 : 3,
                isLarge ? 6 : random.nextInt(1, 4),
                settings);
    }
}
