package io.epochstore.admin.api;

import java.util.List;

/** The decision that made one epoch. */
public record HistoryEntry(long epoch, String time, String type, List<String> nodes, String operator, String reason) {}
