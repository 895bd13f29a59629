package io.epochstore.client;

/** What a replica consults before its copy counts in an existence check. */
public enum Evidence {
    /** Its index, without disk I/O. Damage that no read or scrub has detected counts as a copy. */
    INDEX,

    /** As {@link #INDEX}, but one replica's claim suffices, without the ledger's majority, and nothing is renewed. That shows the blob's namespace, and not that it is saved. */
    CLAIM,
    /**
     * The whole copy, which it reads from its disk and verifies, unless it has verified or written it within {@code
     * verification_max_age}. In a namespace with a retention, the indexes of all three replicas suffice instead (R10).
     */
    CONTENT,
    /**
     * As {@link #CONTENT}, but a replica that cannot reach the ledger's majority counts too, although its loss may have been declared
     * since. That suits a caller who will read the blob, and not one who will delete its own content. It applies
     * only to {@code default}, until a generation is opened there (R3).
     */
    CONTENT_WITHOUT_MAJORITY,
    /** As {@link #CONTENT}, but the copies are read in every namespace and at any age, as a write reads them. */
    CONTENT_ALWAYS;

    boolean readsContent() {
        return this != INDEX && this != CLAIM;
    }
}
