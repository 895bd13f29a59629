package io.epochstore.bench.overload;

/**
 * A measured figure and its limit.
 *
 * @param comparison {@code <=} or {@code >=}
 */
public record Target(String name, double value, String comparison, double limit, boolean met) {
    private static final double MIN_P99_LIMIT_MS = 5;

    static Target requireAtMost(String name, double value, double limit) {
        return new Target(name, value, "<=", limit, value <= limit);
    }

    static Target requireAtLeast(String name, double value, double limit) {
        return new Target(name, value, ">=", limit, value >= limit);
    }

    /** A p99 may double, or rise to 5 ms. */
    static Target requireNormalLatency(String name, double p99Ms, double baselineP99Ms) {
        return requireAtMost(name, p99Ms, Math.max(MIN_P99_LIMIT_MS, 2 * baselineP99Ms));
    }
}
