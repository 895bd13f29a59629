package io.epochstore.store;

/**
 * How the space of released blobs is reclaimed. journal/space-reclamation.md compares the choices.
 *
 * @param holeAlignmentBytes the unit in which holes are punched; 0 disables hole punching
 * @param compactionThreshold the fraction of a segment's allocated bytes that must be garbage for it to be rewritten;
 *     above 1 disables compaction
 * @param bytesPerSecond the pace
 */
public record ReclaimPolicy(int holeAlignmentBytes, double compactionThreshold, long bytesPerSecond) {
    public static final ReclaimPolicy DEFAULT = new ReclaimPolicy(4096, 0.3, 64 << 20);
}
