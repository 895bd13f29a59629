package io.epochstore.client.mirror;

import java.io.IOException;

/** A mirror has copied all that it could, and has reported failures that concern no listed blob, such as a range that it could not list. */
public final class IncompleteMirrorException extends IOException {
    private static final long serialVersionUID = 1;

    private final transient MirrorProgress totals;

    IncompleteMirrorException(MirrorProgress totals, String firstFailure) {
        super(firstFailure);
        this.totals = totals;
    }

    public MirrorProgress getTotals() {
        return totals;
    }
}
