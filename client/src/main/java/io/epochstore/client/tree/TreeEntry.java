package io.epochstore.client.tree;

import io.epochstore.core.Digest;

/** An entry of a stored directory. */
sealed interface TreeEntry {
    String name();

    /** A regular file. */
    record File(String name, Digest digest, long size, boolean isExecutable) implements TreeEntry {
        /** The size of a blob that is requested by its digest alone. A stored directory never has it. */
        static final long UNKNOWN_SIZE = -1;
    }

    /** A subdirectory. */
    record Directory(String name, DirectoryId id) implements TreeEntry {}

    /** A symbolic link. Its target is any text, and is never resolved. */
    record Link(String name, String target) implements TreeEntry {}

    /** The digest and the size of an encoded directory. */
    record DirectoryId(Digest digest, long size) {}
}
