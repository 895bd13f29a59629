package io.epochstore.node.gateway;

import io.epochstore.node.cache.EntryPlacement;
import io.epochstore.node.cache.store.EntryUsage;
import java.util.function.Supplier;

/** What the gateway shares with the cache entries in its process. Thread-safe. */
public record LocalEntries(EntryPlacement placement, Supplier<EntryUsage> usage) {}
