package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonProperty;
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
        @JsonProperty("severity") String severityName,
        String message,
        String advice,
        List<String> nodes,
        @Nullable AdvisedRequest request) {
    public static final Comparator<HealthCheck> MOST_SEVERE_FIRST = Comparator.comparing(
                    HealthCheck::severity, Comparator.nullsLast(Comparator.<Severity>naturalOrder()))
            .reversed();

    /** Creates a check that advises no operation. */
    public HealthCheck(String code, Severity severity, String message, String advice, List<String> nodes) {
        this(code, severity.name(), message, advice, nodes, null);
    }

    public @Nullable Severity severity() {
        return EnumNames.findConstant(Severity.class, severityName);
    }

    /** In ascending order. */
    public enum Severity {
        OK,
        WARNING,
        CRITICAL
    }
}
