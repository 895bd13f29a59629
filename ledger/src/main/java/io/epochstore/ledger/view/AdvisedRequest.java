package io.epochstore.ledger.view;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import java.util.List;
import java.util.regex.Pattern;

/** An operation that a health check advises, as the body of {@code POST /v1/operations}. */
public record AdvisedRequest(OperationType type, List<String> nodes, List<Digest> digests) {
    private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[\\w.-]+");

    /** Returns the shell command that submits the request. */
    public String formatCommand() {
        StringBuilder command =
                new StringBuilder("epochstore node " + type.getKey().replace('_', '-'));
        digests.forEach(digest -> command.append(" --digest ").append(digest));
        if (nodes.stream().anyMatch(name -> name.startsWith("-"))) {
            command.append(" --");
        }
        nodes.forEach(name -> command.append(' ').append(quoteArgument(name)));
        return command.toString();
    }

    private static String quoteArgument(String text) {
        return PLAIN_ARGUMENT.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
