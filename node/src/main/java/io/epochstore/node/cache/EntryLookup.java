package io.epochstore.node.cache;

import io.epochstore.core.Digest;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.message.EntryHeader;
import io.epochstore.core.message.EntryRequest.LookUpEntry;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest write of a key. It asks all possible holders at once, so that each of them sees the use and keeps the entry.
 * A write normally has two copies, so the answers of all nodes but one include it.
 */
final class EntryLookup {
    /** How long further answers may improve a hit, or reveal a single copy. */
    static final long STRAGGLER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Reached only by a miss while two nodes fail, of which one is silent and not yet suspected. */
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EntryClient client;
    private final Digest key;
    private final Consumer<@Nullable EntryReader> callback;

    /** The responsive nodes, beginning with those that have reported {@link #newest}. */
    private final List<Endpoint> sources = new ArrayList<>();

    private int pendingCount;

    /** Includes the nodes that failed, or were not asked. */
    private int unansweredCount;

    private @Nullable EntryHeader newest;
    private byte[] inlineValue = new byte[0];
    private EventLoop.@Nullable Timer stragglerTimer;
    private boolean isFinished;

    EntryLookup(EntryClient client, Digest key, Consumer<@Nullable EntryReader> callback) {
        this.client = client;
        this.key = key;
        this.callback = callback;
    }

    void start() {
        List<NodeInfo> nodes = client.placement().listPossibleHolders(key);
        unansweredCount = nodes.size();
        var request = new LookUpEntry(key);
        for (NodeInfo node : nodes) {
            if (client.placement().isResponsive(node)) {
                Endpoint source = node.endpoint();
                sources.add(source);
                pendingCount++;
                client.transport()
                        .sendRequest(
                                source,
                                Lane.INTERACTIVE,
                                request,
                                TIMEOUT_NANOS,
                                response -> handleResponse(source, response));
            }
        }
        if (pendingCount == 0) {
            finish();
        }
    }

    private void handleResponse(Endpoint source, Response response) {
        if (isFinished) {
            return;
        }
        pendingCount--;
        if (!(response instanceof Response.Failure)) {
            unansweredCount--;
        }
        if (response instanceof Response.Entry entry
                && (newest == null || !newest.isNewerThan(entry.header().id()))) {
            newest = entry.header();
            inlineValue = entry.payload().toArray();
            sources.remove(source);
            sources.addFirst(source);
        }
        boolean isHit = newest != null;
        boolean hasQuorum = unansweredCount <= 1;
        if (pendingCount == 0 || (isHit && hasQuorum)) {
            finish();
        } else if ((isHit || hasQuorum) && stragglerTimer == null) {
            stragglerTimer = client.loop().schedule(STRAGGLER_DELAY_NANOS, this::finish);
        }
    }

    private void finish() {
        isFinished = true;
        if (stragglerTimer != null) {
            stragglerTimer.cancel();
        }
        callback.accept(
                newest == null || newest.isTombstone() ? null : new EntryReader(client, newest, inlineValue, sources));
    }
}
