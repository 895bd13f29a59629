package io.epochstore.ledger.state;

import io.epochstore.core.Names;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checks of an operator's input that need no state. They run before a request enters the log, to bound its size. */
public final class RequestValidation {
    private static final int MAX_NODES = 2048;
    private static final int MAX_DIGESTS = 1024;
    public static final int MAX_NAME_LENGTH = 255;
    public static final int MAX_REASON_LENGTH = 1024;

    private RequestValidation() {}

    /** Returns what is wrong with {@code request}, or null. */
    public static @Nullable String findError(OperationRequest request) {
        if (request.nodeNames().isEmpty() && request.digests().isEmpty()) {
            return "the request names no nodes";
        }
        if (!request.digests().isEmpty() && request.type() != OperationType.DECLARE_LOSS) {
            return "digests apply only to declare_loss, not to type="
                    + request.type().getKey();
        }
        if (request.durationNanos() != 0 && request.type() != OperationType.MAINTENANCE) {
            return "duration applies only to maintenance, not to type="
                    + request.type().getKey();
        }
        if (request.nodeNames().size() > MAX_NODES || request.digests().size() > MAX_DIGESTS) {
            return "the request has %d nodes and %d digests; the limits are %d and %d"
                    .formatted(request.nodeNames().size(), request.digests().size(), MAX_NODES, MAX_DIGESTS);
        }
        List<String> names = new ArrayList<>(request.nodeNames());
        names.add(Objects.requireNonNullElse(request.idempotencyKey(), ""));
        return findTextError(names, request.operator(), request.reason());
    }

    /** Returns what is wrong with a change of settings, or null. */
    public static @Nullable String findSettingsError(Map<String, String> values, String operator, String reason) {
        if (values.size() > Setting.values().length) {
            return "the request has %d values, and there are %d settings"
                    .formatted(values.size(), Setting.values().length);
        }
        String textError = findTextError(
                Stream.concat(values.keySet().stream(), values.values().stream())
                        .toList(),
                operator,
                reason);
        if (textError != null) {
            return textError;
        }
        try {
            values.forEach((key, value) -> Setting.parseKey(key).checkValue(value));
            return values.keySet().stream().map(Setting::parseKey).distinct().count() == values.size()
                    ? null
                    : "the keys %s name a setting twice".formatted(values.keySet());
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    /** Returns which text is too long or malformed, or null. */
    public static @Nullable String findTextError(Collection<String> names, String operator, String reason) {
        if (reason.length() > MAX_REASON_LENGTH) {
            return "reason has %d characters; the limit is %d".formatted(reason.length(), MAX_REASON_LENGTH);
        }
        if (operator.length() > MAX_NAME_LENGTH || names.stream().anyMatch(name -> name.length() > MAX_NAME_LENGTH)) {
            return "a name, key or value has more than %d characters".formatted(MAX_NAME_LENGTH);
        }
        return Names.findError("operator", operator);
    }
}
