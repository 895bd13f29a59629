package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstore.core.Digest;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * Converts between the schemas and JSON: snake_case names, explicit nulls and hexadecimal digests. To read the responses
 * of other releases, it ignores an unknown field, and takes an absent one as null, 0, false or empty.
 */
public final class AdminJson {
    private static final JsonSetter.Value NULL_AS_EMPTY = JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .changeDefaultVisibility(checker -> checker.withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
            .withConfigOverride(List.class, override -> override.setNullHandling(NULL_AS_EMPTY))
            .withConfigOverride(Map.class, override -> override.setNullHandling(NULL_AS_EMPTY))
            .addModule(new SimpleModule()
                    .addSerializer(Digest.class, ToStringSerializer.instance)
                    .addDeserializer(Digest.class, new DigestDeserializer()))
            .build();

    private AdminJson() {}

    /** Returns one object with the fields of all {@code records}, such as an operation and its {@link Freshness}. */
    public static ObjectNode createDocument(Record... records) {
        ObjectNode document = MAPPER.createObjectNode();
        for (Record record : records) {
            document.setAll(MAPPER.<ObjectNode>valueToTree(record));
        }
        return document;
    }

    /** Reads the fields of {@code type} from the object {@code document}, or throws {@link JacksonException}. */
    public static <T extends Record> T parseDocument(JsonNode document, Class<T> type) {
        return MAPPER.treeToValue(document, type);
    }

    private static final class DigestDeserializer extends ValueDeserializer<Digest> {
        @Override
        public Digest deserialize(JsonParser parser, DeserializationContext context) {
            return Digest.parse(parser.getString());
        }
    }
}
