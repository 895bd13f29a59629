package io.epochstore.admin.api;

/** The field that follows those of a response to a GET: whether the member failed to confirm its state with a majority. */
public record Freshness(boolean stale) {}
