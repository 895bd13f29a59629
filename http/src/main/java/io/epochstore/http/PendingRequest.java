package io.epochstore.http;

import io.epochstore.core.admission.MemoryBudget;

/** An exchange as its loop's {@link RequestQueue} sees it. */
final class PendingRequest implements RequestQueue.Entry {
    private final HttpConnection connection;
    private final HttpExchange exchange;
    private final HttpHandler handler;
    private final MemoryBudget budget;
    private final long arrivalNanos;
    private final long deadlineNanos;

    /** Throws {@link HttpException} if the request's timeout is malformed. */
    PendingRequest(HttpConnection connection, HttpExchange exchange, HttpHandler handler, MemoryBudget budget) {
        this.budget = budget;
        this.connection = connection;
        this.exchange = exchange;
        this.handler = handler;
        arrivalNanos = exchange.getStartNanos();
        deadlineNanos = arrivalNanos
                + Math.min(RequestQueue.MAX_WAIT_NANOS, exchange.getTimeoutNanos(RequestQueue.MAX_WAIT_NANOS));
    }

    @Override
    public long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public boolean isInputEnded() {
        return exchange.isComplete() || connection.isInputEnded();
    }

    @Override
    public void start() {
        if (budget.isOvercommitted()) {
            refuse(HttpException.createOverloaded("the server's memory is in use; retry"));
        } else if (!exchange.isComplete()) {
            exchange.runGuarded(() -> handler.handleExchange(exchange));
        }
    }

    @Override
    public void refuse(HttpException refusal) {
        exchange.sendFailure(refusal);
    }
}
