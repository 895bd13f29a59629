package io.epochstore.ledger.raft.rpc;

/** A change of the ledger's members that was refused, or whose outcome is unknown. */
public final class MembershipException extends Exception {
    /** Only after {@code OUTCOME_UNKNOWN} may the change take effect. */
    public enum Kind {
        INVALID_REQUEST,
        UNSAFE,
        CHANGE_IN_PROGRESS,
        NOT_LEADER,
        OUTCOME_UNKNOWN
    }

    private final Kind kind;

    public MembershipException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
