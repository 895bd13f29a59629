package io.epochstore.admin.api;

import org.jspecify.annotations.Nullable;

/**
 * Follows the fields of an {@code OUTCOME_UNKNOWN} error while the leader executes an earlier attempt of a change of members.
 *
 * @param progress describes the current step, and changes whenever the attempt advances; null for any other error
 */
public record ChangeProgress(@Nullable String progress) {}
