package io.epochstore.ledger.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.epochstore.http.Json;
import io.epochstore.ledger.admin.AdminApi;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The served OpenAPI document, against which the tests check every response that they receive. */
final class OpenApiDocument {
    private static final JsonNode DOCUMENT = Json.MAPPER.readTree(AdminApi.class.getResourceAsStream("openapi.json"));
    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private OpenApiDocument() {}

    /** Returns each documented route as {@code METHOD pattern}. */
    static List<String> listRoutes() {
        return DOCUMENT.get("paths").properties().stream()
                .flatMap(path -> path.getValue().propertyNames().stream()
                        .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
    }

    static int getMaxLength(String schemaName, String fieldName) {
        return DOCUMENT.at("/components/schemas/%s/properties/%s/maxLength".formatted(schemaName, fieldName))
                .asInt();
    }

    /** Returns the route that serves the request, as {@link #listRoutes} does. */
    static String findRoute(String method, String path) {
        String request = method + " " + URI.create(path).getRawPath();
        return listRoutes().stream()
                .filter(route -> request.matches(route.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError("undocumented route " + request));
    }

    static void checkResponse(String route, int status, String contentType, byte[] body) {
        String[] methodAndPattern = route.split(" ", 2);
        JsonNode response = DOCUMENT.get("paths")
                .get(methodAndPattern[1])
                .get(methodAndPattern[0].toLowerCase(Locale.ROOT))
                .path("responses")
                .path(Integer.toString(status));
        if (response.has("$ref")) {
            response = DOCUMENT.at(response.get("$ref").asString().substring(1));
        }
        JsonNode content = response.path("content").get(contentType.split(";", 2)[0]);
        assertThat(content)
                .as(
                        "the documentation of %s, status %d, %s: %s",
                        route, status, contentType, new String(body, StandardCharsets.UTF_8))
                .isNotNull();
        if (content.has("schema")) {
            assertThat(SCHEMAS.computeIfAbsent(content.get("schema"), OpenApiDocument::compileSchema)
                            .validate(Json.MAPPER.readTree(body)))
                    .as("the violations in the response of %s", route)
                    .isEmpty();
        }
    }

    private static Schema compileSchema(JsonNode reference) {
        ObjectNode root = ((ObjectNode) reference).deepCopy();
        root.set("components", DOCUMENT.get("components"));
        return REGISTRY.getSchema(root);
    }
}
