package io.epochstore.ledger.view;

import java.util.Comparator;
import java.util.List;

/**
 * Something that is wrong, and what to do about it.
 *
 * @param code a stable name for scripts and alerts
 */
public record HealthCheck(String code, Severity severity, String message, String advice, List<String> nodes) {
    public static final Comparator<HealthCheck> MOST_SEVERE_FIRST =
            Comparator.comparing(HealthCheck::severity).reversed();

    /** In ascending order. */
    public enum Severity {
        OK,
        WARNING,
        CRITICAL
    }
}
