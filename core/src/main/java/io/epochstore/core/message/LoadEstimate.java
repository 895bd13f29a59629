package io.epochstore.core.message;

/**
 * An unbiased estimate of some requests and their content, from a sample. Estimates from independent samples add.
 *
 * @param variance the estimated variance of {@link #getCost}; 0 if every request was counted
 */
public record LoadEstimate(double requestCount, double byteCount, double variance) {
    public static final LoadEstimate ZERO = new LoadEstimate(0, 0, 0);

    /** The content that takes a node about as much CPU time as one request. */
    private static final double BYTES_PER_REQUEST = 16 << 10;

    /** Returns one measure for requests and content, in requests. */
    public static double computeCost(double requestCount, double byteCount) {
        return requestCount + byteCount / BYTES_PER_REQUEST;
    }

    public double getCost() {
        return computeCost(requestCount, byteCount);
    }

    /** Returns the standard error as a fraction of the cost. */
    public double getRelativeError() {
        return variance == 0 ? 0 : Math.sqrt(variance) / getCost();
    }

    public LoadEstimate add(LoadEstimate other) {
        return new LoadEstimate(
                requestCount + other.requestCount, byteCount + other.byteCount, variance + other.variance);
    }

    public LoadEstimate multiply(double factor) {
        return new LoadEstimate(requestCount * factor, byteCount * factor, variance * factor * factor);
    }

    /** Returns what this load stands for if it was sampled with {@code probability} (Horvitz-Thompson). */
    public LoadEstimate extrapolate(double probability) {
        double cost = getCost() / probability;
        return new LoadEstimate(
                requestCount / probability,
                byteCount / probability,
                variance / probability + cost * cost * (1 - probability));
    }
}
