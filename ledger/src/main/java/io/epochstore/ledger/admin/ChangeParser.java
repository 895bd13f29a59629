package io.epochstore.ledger.admin;

import static io.epochstore.ledger.state.RequestValidation.MAX_NAME_LENGTH;
import static io.epochstore.ledger.state.RequestValidation.MAX_REASON_LENGTH;

import io.epochstore.admin.api.IdempotencyHeaders;
import io.epochstore.admin.api.MembersRequest;
import io.epochstore.admin.api.OperatorHeader;
import io.epochstore.admin.api.VersionRequest;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Unit;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.state.NamespaceArguments;
import io.epochstore.ledger.state.OperationRequest;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.net.security.Role;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Validates the HTTP requests that change something. Every method throws {@link HttpException} for bad input. No part of
 * a request is ignored, since a misplaced {@code dry_run} would otherwise let the change take effect.
 */
final class ChangeParser {
    private static final int MAX_LIST_SIZE = 4096;

    private ChangeParser() {}

    static Change parseOperation(HttpExchange exchange) {
        exchange.checkQueryParameters(List.of());
        var body = exchange.parseJsonBody(io.epochstore.admin.api.OperationRequest.class);
        checkPreconditionTypes(exchange.parseJsonBody(JsonNode.class));
        OperationRequest request = new OperationRequest(
                parseType(body.type()),
                parseList("nodes", body.nodes(), name -> name),
                parseList("digests", body.digests(), Digest::parse),
                parseOperator(exchange, body.operator()),
                checkText("reason", body.reason(), MAX_REASON_LENGTH),
                body.expectedEpoch(),
                parseIdempotencyKey(exchange),
                body.duration() == null ? 0 : parseDuration(body.duration()),
                parseNamespace(body),
                body.verificationMaxAge() == null
                        ? null
                        : parseQuantity("verification_max_age", body.verificationMaxAge(), Unit.AGE));
        return new Change.SubmitOperation(request, body.dryRun());
    }

    static Change parseCancellation(HttpExchange exchange) {
        checkNoArguments(exchange);
        return new Change.CancelOperation(
                parseOperationId(exchange), parseOperator(exchange, null), parseIdempotencyKey(exchange));
    }

    static Change parseSettings(HttpExchange exchange) {
        exchange.checkQueryParameters(List.of("reason"));
        JsonNode body = exchange.parseJsonBody(JsonNode.class);
        if (!body.isObject() || body.isEmpty()) {
            throw HttpException.createInvalidRequest("expected an object such as {\"down_timeout\": \"10s\"}");
        }
        NavigableMap<String, String> values = new TreeMap<>();
        for (Map.Entry<String, JsonNode> property : body.properties()) {
            JsonNode value = property.getValue();
            if (!value.isString() && !value.isNumber()) {
                throw HttpException.createInvalidRequest(
                        "the value of '%s' is not a string".formatted(property.getKey()));
            }
            values.put(
                    checkText("key", property.getKey(), MAX_NAME_LENGTH),
                    checkText(property.getKey(), value.asString(), MAX_NAME_LENGTH));
        }
        values.forEach(ChangeParser::checkSettingSyntax);
        String reason = checkText("reason", exchange.findQueryParameter("reason"), MAX_REASON_LENGTH);
        return new Change.ChangeSettings(values, parseOperator(exchange, null), reason, parseIdempotencyKey(exchange));
    }

    static Change parseVersion(HttpExchange exchange) {
        exchange.checkQueryParameters(List.of());
        Integer version = exchange.parseJsonBody(VersionRequest.class).version();
        if (version == null || version < 1) {
            throw HttpException.createInvalidRequest("'version' is %s, expected a positive integer".formatted(version));
        }
        return new Change.CommitVersion(version, parseOperator(exchange, null), parseIdempotencyKey(exchange));
    }

    static Change parseMembers(HttpExchange exchange) {
        exchange.checkQueryParameters(List.of());
        MembersRequest body = exchange.parseJsonBody(MembersRequest.class);
        List<MemberAddress> additions = parseList("add", body.add(), MemberAddress::parse);
        List<String> removedNames = parseList("remove", body.remove(), name -> name);
        if (additions.isEmpty() && removedNames.isEmpty()) {
            throw HttpException.createInvalidRequest("expected at least one member in 'add' or 'remove'");
        }
        if (additions.stream().map(MemberAddress::name).distinct().count() < additions.size()) {
            throw HttpException.createInvalidRequest("the members in 'add' do not have distinct names");
        }
        return new Change.ChangeMembers(additions, removedNames, parseIdempotencyKey(exchange));
    }

    static Change parseMemberRemoval(HttpExchange exchange) {
        checkNoArguments(exchange);
        return new Change.ChangeMembers(
                List.of(), List.of(exchange.getPathParameter("name")), parseIdempotencyKey(exchange));
    }

    static long parseOperationId(HttpExchange exchange) {
        String text = exchange.getPathParameter("id");
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw AdminErrors.createRejection(
                    RejectionCode.UNKNOWN_OPERATION, "unknown operation '%s', expected a number".formatted(text));
        }
    }

    /** The data binding reads null, and some strings, as an absent value, which would turn the precondition off. */
    private static void checkPreconditionTypes(JsonNode body) {
        if (body.has("dry_run") && !body.get("dry_run").isBoolean()) {
            throw HttpException.createInvalidRequest("'dry_run' must be true or false");
        }
        for (String field : List.of("expected_epoch", "namespace_id", "generation")) {
            if (body.hasNonNull(field) && !body.get(field).isIntegralNumber()) {
                throw HttpException.createInvalidRequest("'%s' must be an integer".formatted(field));
            }
        }
    }

    private static @Nullable String parseIdempotencyKey(HttpExchange exchange) {
        String key = checkText(IdempotencyHeaders.KEY, exchange.findHeader(IdempotencyHeaders.KEY), MAX_NAME_LENGTH);
        return key.isEmpty() ? null : key;
    }

    private static void checkNoArguments(HttpExchange exchange) {
        exchange.checkQueryParameters(List.of());
        if (exchange.getBody().length > 0 && !exchange.parseJsonBody(Map.class).isEmpty()) {
            throw HttpException.createInvalidRequest("this request takes no body, or an empty object");
        }
    }

    private static long parseDuration(String text) {
        long durationNanos = parseQuantity("duration", text, Unit.DURATION);
        if (durationNanos == 0) {
            throw HttpException.createInvalidRequest("'duration' is 0, expected a positive value such as 4h");
        }
        return durationNanos;
    }

    private static @Nullable NamespaceArguments parseNamespace(io.epochstore.admin.api.OperationRequest body) {
        if (body.namespace() == null) {
            if (Stream.of(body.namespaceId(), body.retention(), body.quota(), body.generation())
                    .anyMatch(Objects::nonNull)) {
                throw HttpException.createInvalidRequest(
                        "'namespace_id', 'retention', 'quota' and 'generation' apply only together with 'namespace'");
            }
            return null;
        }
        return new NamespaceArguments(
                checkText("namespace", body.namespace(), MAX_NAME_LENGTH),
                body.namespaceId(),
                parseLimit("retention", body.retention(), Unit.DURATION),
                parseLimit("quota", body.quota(), Unit.BYTES),
                body.generation());
    }

    /** Returns 0 for {@code none}. A value of 0 is refused, since it could mean no limit or the strictest. */
    private static @Nullable Long parseLimit(String field, @Nullable String text, Unit unit) {
        if (text == null) {
            return null;
        }
        if (text.strip().equalsIgnoreCase(NamespaceArguments.NONE)) {
            return 0L;
        }
        long value = parseQuantity(field, text, unit);
        if (value == 0) {
            throw HttpException.createInvalidRequest("'%s' is 0, expected a positive value or none".formatted(field));
        }
        return value;
    }

    /** The state machine checks the key and the limits, and accepts more spellings. */
    private static void checkSettingSyntax(String key, String text) {
        try {
            Arrays.stream(Setting.values())
                    .filter(setting -> setting.getKey().equalsIgnoreCase(key.strip()))
                    .forEach(setting -> setting.checkSyntax(text));
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest(String.valueOf(e.getMessage()));
        }
    }

    private static long parseQuantity(String field, String text, Unit unit) {
        try {
            return unit.parseInput(checkText(field, text, MAX_NAME_LENGTH));
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("'%s': %s".formatted(field, e.getMessage()));
        }
    }

    private static OperationType parseType(@Nullable String text) {
        Map<String, OperationType> typesByKey = new LinkedHashMap<>();
        Arrays.stream(OperationType.values()).forEach(type -> typesByKey.put(type.getKey(), type));
        OperationType type = text == null
                ? null
                : typesByKey.get(text.strip().toLowerCase(Locale.ROOT).replace('-', '_'));
        if (type == null) {
            throw HttpException.createInvalidRequest(
                    "invalid type '%s', expected one of %s".formatted(text, typesByKey.keySet()));
        }
        return type;
    }

    /** The caller names the operator. Without a name, the history shows the caller's role. */
    private static String parseOperator(HttpExchange exchange, @Nullable String bodyValue) {
        String operator =
                checkText("operator", bodyValue != null ? bodyValue : findOperatorHeader(exchange), MAX_NAME_LENGTH);
        return operator.isEmpty() ? Role.ADMIN.getKey() : operator;
    }

    private static @Nullable String findOperatorHeader(HttpExchange exchange) {
        String value = exchange.findHeader(OperatorHeader.NAME);
        try {
            return value == null ? null : OperatorHeader.parseValue(value);
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest(
                    "invalid percent-encoding in %s '%.80s'".formatted(OperatorHeader.NAME, value));
        }
    }

    private static <T> List<T> parseList(
            String field, @Nullable List<? extends @Nullable String> elements, Function<String, T> parser) {
        if (elements == null) {
            return List.of();
        }
        if (elements.size() > MAX_LIST_SIZE) {
            throw HttpException.createInvalidRequest(
                    "'%s' has %d elements, expected at most %d".formatted(field, elements.size(), MAX_LIST_SIZE));
        }
        Set<T> values = new LinkedHashSet<>();
        for (String element : elements) {
            String text = checkText(field, element, MAX_REASON_LENGTH);
            if (text.isEmpty()) {
                throw HttpException.createInvalidRequest("'%s' has an empty element".formatted(field));
            }
            try {
                values.add(parser.apply(text));
            } catch (IllegalArgumentException e) {
                throw HttpException.createInvalidRequest("'%s': %s".formatted(field, e.getMessage()));
            }
        }
        return List.copyOf(values);
    }

    /** Returns {@code text} without surrounding white space; empty if it is null. */
    private static String checkText(String field, @Nullable String text, int maxLength) {
        if (text != null && text.length() > maxLength) {
            throw HttpException.createInvalidRequest(
                    "'%s' has %d characters, expected at most %d".formatted(field, text.length(), maxLength));
        }
        return text == null ? "" : text.strip();
    }
}
