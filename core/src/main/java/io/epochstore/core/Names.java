package io.epochstore.core;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rule for the names of nodes, racks, hosts and operators, which appear in logs, tables and scripts. */
public final class Names {
    /** Also matches the line separators and the bidirectional overrides of Unicode. */
    public static final Pattern CONTROL_CHARACTER =
            Pattern.compile("[\\p{Cc}\\u2028\\u2029\\u202a-\\u202e\\u2066-\\u2069]");

    private Names() {}

    /** Returns why {@code name} is not valid as the value of {@code field}, or null. */
    public static @Nullable String findError(String field, String name) {
        Matcher matcher = CONTROL_CHARACTER.matcher(name);
        return matcher.find()
                ? "%s has the control character U+%04X at index %d"
                        .formatted(field, (int) name.charAt(matcher.start()), matcher.start())
                : null;
    }

    /** Returns why a node cannot have these names, or null. */
    public static @Nullable String findNodeError(String name, String rack, String host) {
        String error = findError("name", name);
        error = error != null ? error : findError("rack", rack);
        return error != null ? error : findError("host", host);
    }
}
