package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An operation that a health check advises, as the body of {@code POST /v1/operations}. */
public record AdvisedRequest(@JsonProperty("type") String typeName, List<String> nodes, List<Digest> digests) {
    private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[\\w.-]+");

    public AdvisedRequest(OperationType type, List<String> nodes, List<Digest> digests) {
        this(type.getKey(), nodes, digests);
    }

    /** Returns the shell command that submits the request. */
    public String formatCommand() {
        StringBuilder command = new StringBuilder("epochstore node " + typeName.replace('_', '-'));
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

    public @Nullable OperationType type() {
        return EnumNames.findConstant(OperationType.class, typeName);
    }
}
