package io.epochstore.admin.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@link AdminRoute#CHANGE_MEMBERS}: members to add, each as {@code NAME=HOST:PORT}, and names to remove. */
public record MembersRequest(
        @Nullable List<String> add, @Nullable List<String> remove) {}
