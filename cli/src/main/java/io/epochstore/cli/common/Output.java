package io.epochstore.cli.common;

import io.epochstore.common.Json;
import java.util.function.Supplier;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.JsonNode;

/** Prints a command's result on stdout, as text or JSON. Progress and warnings go to stderr. */
public final class Output {
    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result as JSON.")
    boolean isJson;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean isHelpRequested;

    public boolean isJson() {
        return isJson;
    }

    /** Prints {@code document}, which is anything that Jackson can write, or else its {@code text}. */
    public void printResult(Object document, Supplier<String> text) {
        JsonNode tree = Json.MAPPER.valueToTree(document);
        if (tree.path("stale").asBoolean(false)) {
            printProgress("warning: the ledger has no quorum; this is one member's last known state");
        }
        System.out.println(
                isJson ? tree.toPrettyString() : Formats.escapeLines(text.get().stripTrailing()));
    }

    public static void printProgress(String message) {
        System.err.println(Formats.escapeLines(message));
    }
}
