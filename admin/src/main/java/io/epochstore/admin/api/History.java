package io.epochstore.admin.api;

import java.util.List;

/** Consecutive epochs, oldest first. */
public record History(List<HistoryEntry> entries) {}
