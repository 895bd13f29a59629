package io.epochstore.admin.api;

import java.util.List;

/** The storage nodes' RPC addresses, each as {@code HOST:PORT}; possibly outdated. */
public record SeedList(List<String> seeds) {}
