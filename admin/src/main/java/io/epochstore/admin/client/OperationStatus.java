package io.epochstore.admin.client;

import io.epochstore.common.Json;
import tools.jackson.databind.JsonNode;

/**
 * An operator's request and its progress.
 *
 * @param id empty for a dry run
 * @param document the whole response, with the progress figures and the cause of a stall
 */
public record OperationStatus(String id, State state, JsonNode document) {
    public enum State {
        RUNNING,
        BLOCKED,
        DONE,
        REFUSED,
        CANCELLED
    }

    static OperationStatus parseDocument(JsonNode document) {
        return new OperationStatus(
                document.path("id").asString(""),
                Json.MAPPER.treeToValue(document.get("state"), State.class),
                document);
    }

    public boolean isFinished() {
        return state != State.RUNNING && state != State.BLOCKED;
    }
}
