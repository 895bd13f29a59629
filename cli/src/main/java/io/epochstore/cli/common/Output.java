package io.epochstore.cli.common;

import io.epochstore.admin.client.AdminResponse;
import io.epochstore.common.Json;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import tools.jackson.core.StreamWriteFeature;

/** Prints a command's result on stdout, as text or JSON. Progress and warnings go to stderr. */
public final class Output {
    /** A command whose output options apply to subcommands in other packages. */
    public interface Provider {
        Output getOutput();
    }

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
        if (isJson) {
            Json.MAPPER
                    .writerWithDefaultPrettyPrinter()
                    .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                    .writeValue(System.out, document);
        }
        System.out.println(isJson ? "" : Formats.escapeLines(text.get().stripTrailing()));
    }

    /** Prints {@code response} as it was received, or else the text of its value. Warns if it is stale. */
    public <T extends Record> void printResponse(AdminResponse<T> response, Function<T, String> formatter) {
        if (response.isStale()) {
            printProgress(
                    "warning: the ledger has no quorum, or reaches too few storage nodes; this is one member's last known state");
        }
        printResult(response.document(), () -> formatter.apply(response.value()));
    }

    public static void printProgress(String message) {
        System.err.println(Formats.escapeLines(message));
    }
}
