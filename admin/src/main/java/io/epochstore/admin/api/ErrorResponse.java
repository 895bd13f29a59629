package io.epochstore.admin.api;

import org.jspecify.annotations.Nullable;

/** An error. For {@code UNSAFE}, these fields follow those of the refused operation. A proxy's error may lack them. */
public record ErrorResponse(@Nullable String code, @Nullable String message) {}
