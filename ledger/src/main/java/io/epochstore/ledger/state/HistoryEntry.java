package io.epochstore.ledger.state;

import java.util.List;

/**
 * The decision that made one epoch.
 *
 * @param timeMillis the leader's wall clock, which need not rise with the epoch
 * @param type an operation's type, or a decision of the ledger such as {@code register} or {@code down}
 * @param operator {@link #LEDGER_OPERATOR} for the ledger's own decisions
 */
public record HistoryEntry(
        long epoch, long timeMillis, String type, List<String> nodes, String operator, String reason) {

    public static final String LEDGER_OPERATOR = "ledger";
}
