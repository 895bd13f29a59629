package io.epochstore.ledger.planner;

import org.jspecify.annotations.Nullable;

/**
 * What pings have shown of a node's RPC port.
 *
 * @param isAnswering whether the node's process answered the last ping, if only with a refusal
 * @param versionRefusal the error that names both versions, if the last ping was refused for the node's version
 */
public record Reachability(
        State state, boolean isAnswering, @Nullable String versionRefusal) {
    public static final Reachability UNTESTED = new Reachability(State.REACHABLE, false, null);

    /** In ascending order of the evidence against the node. */
    public enum State {
        /** A ping has succeeded recently, or too few have failed to tell. */
        REACHABLE,
        /** All recent pings have failed. The fault may be the ledger member's own. */
        UNCONFIRMED,
        /** Most peers have failed to reach the node for {@code down_timeout}, while its gossip worked. */
        UNREACHABLE
    }

    public boolean isReachable() {
        return state == State.REACHABLE;
    }
}
