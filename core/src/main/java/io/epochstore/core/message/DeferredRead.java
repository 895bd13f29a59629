package io.epochstore.core.message;

import io.epochstore.core.DeferredContent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rest of a read whose bytes are in the page cache. The thread that sends them completes it when its socket has room, so they
 * are read, verified and encrypted in one pass. See {@code journal/one-pass-reads.md}.
 */
public interface DeferredRead extends DeferredContent {
    /** Returns the read that {@code response} still needs, or null. */
    static @Nullable DeferredRead findRead(Response response) {
        return response instanceof Response.Content content
                        && content.payload().findDeferredContent() instanceof DeferredRead read
                ? read
                : null;
    }

    /**
     * Returns the answer, whose payload the caller releases, or null if the bytes have left the page cache or fail their
     * verification. Never waits for the disk, and may be called on any thread.
     */
    Response.@Nullable Content tryComplete();

    /** Answers the request after {@link #tryComplete} has returned null. Called on the loop of the request's handler. */
    void repeatRead(Consumer<Response> responder);
}
