package io.epochstore.admin.client;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.Freshness;
import tools.jackson.databind.JsonNode;

/**
 * A successful response.
 *
 * @param document as it was received, with the fields that only a newer release knows
 */
public record AdminResponse<T extends Record>(T value, JsonNode document) {
    public boolean isStale() {
        return isStale(document);
    }

    static boolean isStale(JsonNode document) {
        return document.isObject()
                && AdminJson.parseDocument(document, Freshness.class).stale();
    }
}
