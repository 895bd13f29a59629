package io.epochstore.http;

import io.epochstore.core.admission.MemoryBudget;
import io.netty.util.AsciiString;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An exchange as its loop's {@link RequestQueue} sees it. */
final class PendingRequest implements RequestQueue.Entry {
    private static final AsciiString TIMEOUT_HEADER = AsciiString.cached("Epochstore-Timeout-Ms");
    private static final Pattern TIMEOUT_SYNTAX = Pattern.compile("0*[1-9]\\d{0,17}");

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
        deadlineNanos = arrivalNanos + parseTimeoutNanos(exchange.findHeader(TIMEOUT_HEADER));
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

    private static long parseTimeoutNanos(@Nullable String text) {
        if (text == null) {
            return RequestQueue.MAX_WAIT_NANOS;
        }
        if (!TIMEOUT_SYNTAX.matcher(text).matches()) {
            throw HttpException.createInvalidRequest(
                    "invalid %s '%.80s', expected a positive integer".formatted(TIMEOUT_HEADER, text));
        }
        return Math.min(RequestQueue.MAX_WAIT_NANOS, TimeUnit.MILLISECONDS.toNanos(Long.parseLong(text)));
    }
}
