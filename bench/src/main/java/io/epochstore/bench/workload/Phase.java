package io.epochstore.bench.workload;

/**
 * A period of constant load. Operations that are neither PUTs nor GETs are existence checks.
 *
 * @param duplicatePutFraction the fraction of PUTs that repeat an acknowledged blob
 */
public record Phase(
        double durationSeconds,
        double opsPerSecond,
        double putFraction,
        double getFraction,
        int batchSize,
        double duplicatePutFraction,
        ReadChoice reads) {

    /** How GETs and existence checks choose a blob. The remaining fraction is Zipf over the preload. */
    public record ReadChoice(
            double absentFraction,
            double readAfterWriteFraction,
            double hotFraction,
            int hotBlobCount,
            double recentFraction,
            double zipfExponent) {}
}
