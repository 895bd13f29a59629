package io.epochstore.core.map;

import io.epochstore.core.Claim;
import io.epochstore.core.codec.Since;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A group of blobs with an optional retention and quota.
 *
 * @param id the epoch that created it, or {@link #DEFAULT_ID}
 * @param name empty once it is deleted
 * @param retentionNanos 0 if it is permanent
 * @param quotaBytes 0 if it has no quota
 * @param openGeneration the generation of new claims. If {@code isClosed}, the epoch that closed it, which no claim has.
 * @param cutoff its claims of lower generations have ended (R1)
 * @param isClosed whether replicas refuse its writes and checks, because it is being deleted or is deleted (R7)
 * @param isOverQuota whether replicas refuse the blobs that are new to it
 * @param hasPendingRetention whether a first or shorter retention waits for the undo period
 */
public record Namespace(
        long id,
        String name,
        long retentionNanos,
        long quotaBytes,
        long openGeneration,
        long cutoff,
        boolean isClosed,
        boolean isOverQuota,
        @Since(5) boolean hasPendingRetention) {
    public static final long DEFAULT_ID = 0;
    public static final String DEFAULT_NAME = "default";
    public static final int MAX_NAME_LENGTH = 63;

    /** The namespace of the requests that name none, before any change. */
    public static final Namespace INITIAL_DEFAULT = createPermanent(DEFAULT_ID, DEFAULT_NAME);

    private static final Pattern NAME_SYNTAX = Pattern.compile("[a-z0-9][a-z0-9._-]*");

    /** The Remote Execution API forbids these as segments of an instance name. */
    private static final Set<String> RESERVED_NAMES =
            Set.of("blobs", "uploads", "actions", "operations", "capabilities", "compressed-blobs");

    /** Returns a namespace without a retention or quota, as the epoch {@code id} creates it. */
    public static Namespace createPermanent(long id, String name) {
        return new Namespace(id, name, 0, 0, id, 0, false, false, false);
    }

    /** Returns why no namespace can have {@code name}, or null. A valid name needs no escaping in a URL, label or command. */
    public static @Nullable String findNameError(String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            return "the namespace name has %d characters, expected 1 to %d".formatted(name.length(), MAX_NAME_LENGTH);
        }
        if (!NAME_SYNTAX.matcher(name).matches()) {
            return "a namespace name must start with a lowercase ASCII letter or a digit, and may also contain '.', '_' and '-'";
        }
        return RESERVED_NAMES.contains(name)
                ? "the namespace name '%s' is reserved by the Remote Execution API".formatted(name)
                : null;
    }

    public boolean isDefault() {
        return id == DEFAULT_ID;
    }

    public boolean isDeleted() {
        return name.isEmpty();
    }

    public boolean hasRetention() {
        return retentionNanos != 0;
    }

    /** R2: returns the claim of a write or check that this state of the namespace admits. */
    public Claim getOpenClaim() {
        return new Claim(id, openGeneration);
    }

    /** R3: whether every check renews and needs a majority check. False only for {@code default} in its generation 0. */
    public boolean hasFencedChecks() {
        return openGeneration != 0;
    }

    public Namespace withRetention(long nanos) {
        return new Namespace(
                id, name, nanos, quotaBytes, openGeneration, cutoff, isClosed, isOverQuota, hasPendingRetention);
    }

    public Namespace withPendingRetention(boolean isPending) {
        return new Namespace(
                id, name, retentionNanos, quotaBytes, openGeneration, cutoff, isClosed, isOverQuota, isPending);
    }

    public Namespace withQuota(long byteCount, boolean isExceeded) {
        return new Namespace(
                id, name, retentionNanos, byteCount, openGeneration, cutoff, isClosed, isExceeded, hasPendingRetention);
    }

    /** Returns this namespace with the open generation {@code epoch}. A closed one is reopened. */
    public Namespace withOpenGeneration(long epoch) {
        return new Namespace(
                id, name, retentionNanos, quotaBytes, epoch, cutoff, false, isOverQuota, hasPendingRetention);
    }

    /** Never lowers the cutoff (R1). */
    public Namespace withCutoff(long generation) {
        return new Namespace(
                id,
                name,
                retentionNanos,
                quotaBytes,
                openGeneration,
                Math.max(cutoff, generation),
                isClosed,
                isOverQuota,
                hasPendingRetention);
    }

    /** Returns this namespace as closed in {@code epoch}. */
    public Namespace withClosure(long epoch) {
        return new Namespace(
                id, name, retentionNanos, quotaBytes, epoch, cutoff, true, isOverQuota, hasPendingRetention);
    }

    /** Returns what remains of this closed namespace once all its generations have ended. */
    public Namespace toDeleted() {
        return new Namespace(id, "", 0, 0, openGeneration, openGeneration, true, false, false);
    }
}
