package io.epochstore.http;

import io.epochstore.common.ErrorMessages;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON dialect of every API: records with snake_case property names, and explicit nulls. */
public final class Json {
    /** Ignores unknown properties, as a reader of another program's or version's output must. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    /** Coercion would turn an empty string into null, and so into the field's default. */
    private static final ObjectReader STRICT_READER = MAPPER.rebuild()
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build()
            .reader();

    private Json() {}

    /** Parses a request body, or throws {@link HttpException}. A misspelled, repeated or mistyped property is an error, not a default. */
    public static <T> T parseRequest(byte[] body, Class<T> type) {
        return readValue(STRICT_READER, body, type);
    }

    /** As {@link #parseRequest}, for a protocol that lets clients add properties. */
    public static <T> T parseExtensibleRequest(byte[] body, Class<T> type) {
        return readValue(MAPPER.reader(), body, type);
    }

    private static <T> T readValue(ObjectReader reader, byte[] body, Class<T> type) {
        T value;
        try {
            value = reader.forType(type).readValue(body);
        } catch (JacksonException e) {
            if (e.getCause() instanceof HttpException refusal) {
                throw refusal;
            }
            throw HttpException.createInvalidRequest("invalid JSON body: " + ErrorMessages.describeError(e));
        }
        if (value == null) {
            throw HttpException.createInvalidRequest("invalid JSON body: expected an object, found null");
        }
        return value;
    }
}
