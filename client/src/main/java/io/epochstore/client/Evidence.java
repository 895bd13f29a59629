package io.epochstore.client;

/** What a replica consults before its copy counts in an existence check. */
public enum Evidence {
    /** Its index, without disk I/O. Damage that no read or scrub has detected counts as a copy. */
    INDEX,
    /** The whole copy, which it reads from its disk and verifies. */
    CONTENT
}
