package io.epochstore.bench.check;

import io.epochstore.bench.blob.KnownBlob;
import java.util.List;

/**
 * The checked outcome of one operation.
 *
 * @param reason a short constant by which problems are counted
 * @param blobs the blobs that the problem concerns
 */
public record Verdict(Status status, String reason, String message, List<KnownBlob> blobs) {
    public static final Verdict OK = new Verdict(Status.OK, "", "", List.of());

    /** It lists no blob, so no fault permits this failure. */
    public static final Verdict SHED =
            new Verdict(Status.FAILED, "SHED", "the generator is at its memory limit, or behind schedule", List.of());

    /** A wrong answer is never acceptable; an explicit failure may be permitted. */
    public enum Status {
        OK,
        WRONG,
        FAILED
    }

    public boolean isOk() {
        return status == Status.OK;
    }

    public String describeProblem() {
        String digest = blobs.isEmpty()
                ? ""
                : " " + blobs.getFirst().digest().toString().substring(0, 16);
        return reason + digest + (message.isEmpty() ? "" : ": " + message);
    }
}
