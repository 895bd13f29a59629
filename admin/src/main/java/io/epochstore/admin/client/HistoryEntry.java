package io.epochstore.admin.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decision that made one epoch. */
public record HistoryEntry(
        long epoch,
        String time,
        String type,
        List<String> nodes,
        @Nullable String operator,
        @Nullable String reason) {}
