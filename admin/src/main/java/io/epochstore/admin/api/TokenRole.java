package io.epochstore.admin.api;

/**
 * What the caller's token permits in the admin API.
 *
 * @param role {@code admin} or {@code admin-read}
 */
public record TokenRole(String role) {}
