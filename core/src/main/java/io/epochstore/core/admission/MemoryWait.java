package io.epochstore.core.admission;

import io.epochstore.core.runtime.EventLoop;

/** A reservation with a deadline. Its result comes in a task of its own, and so never inside another request's handler. */
public final class MemoryWait {
    /** Called exactly once. */
    public interface Listener {
        void handleResult(MemoryWait wait, boolean isGranted);
    }

    private final EventLoop loop;
    private final MemoryAccount account;
    private final long byteCount;
    private final Listener listener;
    private final EventLoop.Timer timer;
    private final MemoryAccount.Waiter waiter;
    private boolean isCancelled;

    public MemoryWait(EventLoop loop, MemoryAccount account, long byteCount, long deadlineNanos, Listener listener) {
        this.loop = loop;
        this.account = account;
        this.byteCount = byteCount;
        this.listener = listener;
        timer = deadlineNanos == Deadline.NONE
                ? () -> {}
                : loop.schedule(Math.max(0, deadlineNanos - loop.readNanos()), this::cancel);
        waiter = account.reserve(byteCount, () -> loop.execute(() -> complete(true)));
    }

    /** Makes the result negative, unless the listener has already been called. */
    void cancel() {
        isCancelled = true;
        if (waiter.cancel()) {
            loop.execute(() -> complete(false));
        }
    }

    private void complete(boolean isReserved) {
        timer.cancel();
        if (isReserved && isCancelled) {
            account.release(byteCount);
        }
        listener.handleResult(this, isReserved && !isCancelled);
    }
}
