package io.epochstore.admin.api;

import java.util.List;

/** All storage nodes. */
public record NodeList(List<NodeStatus> nodes) {}
