package io.epochstore.admin.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Resolves the text of an enumerated field. */
final class EnumNames {
    private EnumNames() {}

    /** Returns null if {@code name} is absent, or if only a newer release has it. */
    static <E extends Enum<E>> @Nullable E findConstant(Class<E> type, @Nullable String name) {
        return Arrays.stream(type.getEnumConstants())
                .filter(constant -> constant.name().equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }
}
