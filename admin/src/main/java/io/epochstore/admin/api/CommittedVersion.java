package io.epochstore.admin.api;

/** The cluster version and the epoch after a commit. */
public record CommittedVersion(int clusterVersion, long epoch) {}
