package io.epochstore.bench.workload;

import io.epochstore.bench.BenchException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Typed access to one JSON object. Every error names the field's path, its value and what is expected. */
final class JsonFields {
    private static final List<String> COMMENT_KEYS = List.of("name", "description", "comment");

    private final JsonNode object;
    private final String path;
    private final Set<String> knownKeys = new LinkedHashSet<>();

    JsonFields(JsonNode object, String path) {
        if (!object.isObject()) {
            throw new BenchException(
                    "%s is %s, expected an object", path.isEmpty() ? "the workload" : path, describeValue(object));
        }
        this.object = object;
        this.path = path;
    }

    /** A null is present, so that it is refused like any value of the wrong type. */
    boolean hasField(String key) {
        knownKeys.add(key);
        return object.has(key);
    }

    double getNumber(String key, double min, double max) {
        JsonNode value = object.path(key);
        if (!hasField(key) || !value.isNumber() || value.doubleValue() < min || value.doubleValue() > max) {
            throw createError(key, "a number from %s to %s".formatted(formatLimit(min), formatLimit(max)));
        }
        return value.doubleValue();
    }

    double getNumber(String key, double min, double max, double defaultValue) {
        return hasField(key) ? getNumber(key, min, max) : defaultValue;
    }

    double getFraction(String key) {
        return getNumber(key, 0, 1, 0);
    }

    long getLong(String key, long min, long max) {
        JsonNode value = object.path(key);
        if (!hasField(key)
                || !value.canConvertToExactIntegral()
                || !value.canConvertToLong()
                || value.longValue() < min
                || value.longValue() > max) {
            throw createError(key, "an integer from %d to %d".formatted(min, max));
        }
        return value.longValue();
    }

    int getInt(String key, int min, int max, int defaultValue) {
        return hasField(key) ? (int) getLong(key, min, max) : defaultValue;
    }

    String getString(String key, String defaultValue) {
        if (!hasField(key)) {
            return defaultValue;
        }
        if (!object.path(key).isString() || object.path(key).stringValue().isBlank()) {
            throw createError(key, "a non-empty string");
        }
        return object.path(key).stringValue().strip();
    }

    JsonFields getObject(String key) {
        knownKeys.add(key);
        return new JsonFields(object.path(key), getPath(key));
    }

    /** Returns the objects of an array, which may be omitted if {@code minCount} is 0. */
    List<JsonFields> getObjects(String key, int minCount) {
        JsonNode array = object.path(key);
        if ((hasField(key) && !array.isArray()) || array.size() < minCount) {
            throw createError(key, minCount > 0 ? "a non-empty array" : "an array");
        }
        return IntStream.range(0, array.size())
                .mapToObj(index -> new JsonFields(array.path(index), "%s[%d]".formatted(getPath(key), index)))
                .toList();
    }

    /** Returns every field as text. */
    Map<String, String> getScalars() {
        Map<String, String> scalars = new LinkedHashMap<>();
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!field.getValue().isString() && !field.getValue().isNumber()) {
                throw createError(field.getKey(), "a string or a number");
            }
            scalars.put(field.getKey(), field.getValue().asString());
        }
        return scalars;
    }

    /** Rejects the fields that were never asked for, so that a misspelled key does not silently become a default. */
    void rejectUnknownFields() {
        for (String key : object.propertyNames()) {
            if (!knownKeys.contains(key) && !COMMENT_KEYS.contains(key)) {
                throw new BenchException("unknown field %s, expected one of %s", getPath(key), knownKeys);
            }
        }
    }

    BenchException createError(String key, String expected) {
        return new BenchException("%s is %s, expected %s", getPath(key), describeValue(object.path(key)), expected);
    }

    String getPath(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    private static String describeValue(JsonNode value) {
        String text = value.isMissingNode() ? "missing" : value.toString();
        return text.length() > 80 ? text.substring(0, 80) + "..." : text;
    }

    private static String formatLimit(double limit) {
        return limit == Math.rint(limit) ? Long.toString((long) limit) : Double.toString(limit);
    }
}
