package io.epochstore.admin.api;

import java.util.List;

/** The nodes that can enter maintenance together. */
public record NodeNames(List<String> nodes) {}
