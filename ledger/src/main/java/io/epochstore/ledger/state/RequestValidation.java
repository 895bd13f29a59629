package io.epochstore.ledger.state;

import io.epochstore.core.Digest;
import io.epochstore.core.Names;
import io.epochstore.core.map.Namespace;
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
        String namespaceError = findNamespaceError(request);
        if (namespaceError != null) {
            return namespaceError;
        }
        if (!request.type().isRetention()
                && request.nodeNames().isEmpty()
                && request.digests().isEmpty()) {
            return "the request names no nodes";
        }
        if (!request.digests().isEmpty()
                && request.type() != OperationType.DECLARE_LOSS
                && request.type() != OperationType.PURGE) {
            return "digests apply only to declare_loss and purge, not to type="
                    + request.type().getKey();
        }
        if (request.durationNanos() != 0 && request.type() != OperationType.MAINTENANCE) {
            return "duration applies only to maintenance, not to type="
                    + request.type().getKey();
        }
        if (request.verificationMaxAgeNanos() != null && request.type() != OperationType.MAINTENANCE) {
            return "verification_max_age applies only to maintenance, not to type="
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

    /** Returns what is wrong with the parts of {@code request} that concern a namespace or a purge, or null. */
    static @Nullable String findNamespaceError(OperationRequest request) {
        OperationType type = request.type();
        NamespaceArguments arguments = request.namespace();
        if (type.isRetention() && !request.nodeNames().isEmpty()) {
            return "nodes do not apply to type=" + type.getKey();
        }
        if (type.isRetention() && type != OperationType.PURGE) {
            return arguments == null ? "the request names no namespace" : findArgumentError(type, arguments);
        }
        if (arguments != null) {
            return "a namespace does not apply to type=" + type.getKey();
        }
        if (type != OperationType.PURGE) {
            return null;
        }
        if (request.digests().contains(Digest.EMPTY_BLOB)) {
            return "%s is the empty blob, which cannot be purged".formatted(Digest.EMPTY_BLOB);
        }
        return request.digests().isEmpty() ? "the request names no digests" : null;
    }

    private static @Nullable String findArgumentError(OperationType type, NamespaceArguments arguments) {
        boolean hasLimit = arguments.retentionNanos() != null || arguments.quotaBytes() != null;
        if (hasLimit && type != OperationType.CREATE_NAMESPACE && type != OperationType.UPDATE_NAMESPACE) {
            return "retention and quota do not apply to type=" + type.getKey();
        }
        if (!hasLimit && type == OperationType.UPDATE_NAMESPACE) {
            return "the request has neither a retention nor a quota";
        }
        if (arguments.id() != null && (type != OperationType.CREATE_NAMESPACE || hasLimit)) {
            return "namespace_id applies only to create_namespace without a retention or quota";
        }
        if ((arguments.generation() != null) != (type == OperationType.SWEEP)) {
            return type == OperationType.SWEEP
                    ? "a sweep needs the generation before which it ends the claims"
                    : "generation applies only to sweep, not to type=" + type.getKey();
        }
        if (Objects.requireNonNullElse(arguments.id(), 1L) < 1
                || Objects.requireNonNullElse(arguments.generation(), 1L) < 1
                || Objects.requireNonNullElse(arguments.retentionNanos(), 0L) < 0
                || Objects.requireNonNullElse(arguments.quotaBytes(), 0L) < 0) {
            return "namespace_id and generation must be positive, and retention and quota must not be negative";
        }
        if (arguments.name().equals(Namespace.DEFAULT_NAME)
                && (type == OperationType.DELETE_NAMESPACE
                        || Objects.requireNonNullElse(arguments.retentionNanos(), 0L) != 0)) {
            return "namespace 'default' cannot expire or be deleted; only a sweep frees its blobs";
        }
        return Namespace.findNameError(arguments.name());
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
