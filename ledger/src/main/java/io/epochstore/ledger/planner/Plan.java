package io.epochstore.ledger.planner;

import io.epochstore.ledger.state.Move;
import java.util.List;

/**
 * The moves of one epoch, at most one for each partition.
 *
 * @param isWaitingForGate whether a further move needs only a heartbeat that opens its partition's gate (P4)
 */
public record Plan(List<Move> moves, boolean isWaitingForGate) {}
