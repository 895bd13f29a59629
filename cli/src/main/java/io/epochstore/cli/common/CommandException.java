package io.epochstore.cli.common;

import io.epochstore.common.Json;
import tools.jackson.databind.JsonNode;

/** Ends a command with a message for the user. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ExitCode exitCode;
    private final transient JsonNode document;

    /** Creates an exception for which {@code --json} prints {@code document}. */
    public CommandException(ExitCode exitCode, String message, JsonNode document) {
        super(message);
        this.exitCode = exitCode;
        this.document = document;
    }

    /** Creates an exception for which {@code --json} prints {@code code} and {@code message}. */
    public CommandException(ExitCode exitCode, String code, String message) {
        this(exitCode, message, Json.MAPPER.createObjectNode().put("code", code).put("message", message));
    }

    public CommandException(ExitCode exitCode, String message) {
        this(exitCode, exitCode.name(), message);
    }

    public ExitCode getExitCode() {
        return exitCode;
    }

    public JsonNode getDocument() {
        return document;
    }
}
