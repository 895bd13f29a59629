package io.epochstore.core.message;

import io.epochstore.core.codec.Since;

/** Why a request failed. Encoded by ordinal, so new constants go last. */
public enum ErrorCode {
    /** The write's epoch is below the replica's. Fetch the map and retry. */
    STALE_EPOCH,
    /** The node cannot reach a majority of the ledger (P9). */
    NO_QUORUM,
    /** The process cannot decide the request now: it is not registered, is behind, or its disk has failed. */
    UNAVAILABLE,
    /** The node is not a live member of the partition's current set in that epoch. */
    NOT_REPLICA,
    /** The node has no intact copy or staged upload with which to commit the digest. Send the content. */
    CONTENT_NEEDED,
    /** The node's copy failed its checksum. This never means "absent". */
    DAMAGED_COPY,
    DIGEST_MISMATCH,
    TOO_LARGE,
    NO_SPACE,
    /** The request was shed, and nothing of it was started. */
    OVERLOADED,
    UNREACHABLE,
    TIMEOUT,
    INVALID_REQUEST,
    UNAUTHORIZED,
    /** The connection or registration is meant for another cluster or another process. */
    WRONG_TARGET,
    NOT_LEADER,
    /** The ledger refuses the registration for good, as it does for another node's data directory. */
    REGISTRATION_REFUSED,
    /** The data directory belongs to a retired node, which may only hand its blobs over (P10). */
    RETIRED,
    /** The process has registered, and waits for the epoch leases of its predecessors to expire (P1). */
    STARTING,
    /** The two processes have no version in common. The message names both. */
    INCOMPATIBLE_VERSION,
    /** The request's deadline passed before it was started. A transport reports this to its caller as {@link #TIMEOUT}. */
    EXPIRED,
    /** The namespace does not exist, or is closed because it is being deleted. */
    @Since(4)
    UNKNOWN_NAMESPACE,
    /** An operator has purged the digest, so it cannot be written (R8). */
    @Since(4)
    PURGED,
    /** The namespace is over its quota, and the blob is new to it. */
    @Since(4)
    QUOTA_EXCEEDED,
    /** The commit would renew a claim, and its content is unverified. Compare the content with the digest, and commit again. */
    @Since(4)
    HASH_NEEDED
}
