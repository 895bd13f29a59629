package io.epochstore.admin.api;

import org.jspecify.annotations.Nullable;

/** The body of {@link AdminRoute#COMMIT_VERSION}. The ledger refuses one without a version. */
public record VersionRequest(@Nullable Integer version) {}
