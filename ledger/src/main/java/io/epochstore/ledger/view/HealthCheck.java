package io.epochstore.ledger.view;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that is wrong, and what to do about it.
 *
 * @param code a stable name for scripts and alerts
 * @param request the operation whose command {@code advice} contains, or null
 */
public record HealthCheck(
        String code,
        Severity severity,
        String message,
        String advice,
        List<String> nodes,
        @Nullable AdvisedRequest request) {
    public static final Comparator<HealthCheck> MOST_SEVERE_FIRST =
            Comparator.comparing(HealthCheck::severity).reversed();

    /** Creates a check that advises no operation. */
    public HealthCheck(String code, Severity severity, String message, String advice, List<String> nodes) {
        this(code, severity, message, advice, nodes, null);
    }

    /** In ascending order. */
    public enum Severity {
        OK,
        WARNING,
        CRITICAL
    }
}
