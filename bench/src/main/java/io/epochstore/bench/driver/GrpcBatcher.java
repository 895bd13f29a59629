package io.epochstore.bench.driver;

import io.epochstore.core.Limits;
import io.epochstore.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the items that are submitted in one iteration of a loop into batches. Confined to that loop. */
final class GrpcBatcher<T> {
    /** Even with the largest items, a batch stays within the server's limit of 3 MiB. */
    private static final int MAX_ITEM_COUNT = 48;

    /** Makes one call for a batch. */
    interface Sender<T> {
        /** Passes a reply for each of {@code items}, in their order, to {@code handler}. */
        void sendBatch(List<T> items, Consumer<List<Reply>> handler);
    }

    private final EventLoop loop;
    private final Sender<T> sender;
    private List<T> items = new ArrayList<>();
    private List<Consumer<Reply>> handlers = new ArrayList<>();

    GrpcBatcher(EventLoop loop, Sender<T> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** Adds an item with up to {@link Limits#MAX_INLINE_BYTES} of content. */
    void submitItem(T item, Consumer<Reply> handler) {
        items.add(item);
        handlers.add(handler);
        if (items.size() == MAX_ITEM_COUNT) {
            flushBatch();
        } else if (items.size() == 1) {
            loop.execute(this::flushBatch);
        }
    }

    private void flushBatch() {
        if (items.isEmpty()) {
            return;
        }
        List<T> batchItems = items;
        List<Consumer<Reply>> batchHandlers = handlers;
        items = new ArrayList<>();
        handlers = new ArrayList<>();
        sender.sendBatch(batchItems, replies -> {
            for (int index = 0; index < batchHandlers.size(); index++) {
                batchHandlers.get(index).accept(replies.get(index));
            }
        });
    }
}
