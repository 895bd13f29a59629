package io.epochstore.launcher.admin;

import io.epochstore.launcher.Json;
import tools.jackson.databind.JsonNode;

/**
 * An operator's request and its progress.
 *
 * @param id empty for a dry run
 * @param document the whole response, with the progress figures and the cause of a stall
 */
public record Operation(String id, State state, JsonNode document) {
    public enum State {
        RUNNING,
        BLOCKED,
        DONE,
        REFUSED,
        CANCELLED
    }

    static Operation parseDocument(JsonNode document) {
        return new Operation(
                document.path("id").asString(""),
                Json.MAPPER.treeToValue(document.get("state"), State.class),
                document);
    }

    public boolean isFinished() {
        return state != State.RUNNING && state != State.BLOCKED;
    }
}
