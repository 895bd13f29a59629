package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * What a write saves, and where.
 *
 * @param isRenewal whether it completes an existence check, and so must not add a replica's own copy to the namespace (R2)
 * @param isDigestComputed whether the content is known to have the digest, and not only declared to
 * @param mustVerifyContent whether the write is confirmed only once a replica or this client has hashed the content
 */
record WriteTarget(
        String namespaceName, Digest digest, boolean isRenewal, boolean isDigestComputed, boolean mustVerifyContent) {
    WriteTarget(String namespaceName, Digest digest, boolean isRenewal, boolean isDigestComputed) {
        this(namespaceName, digest, isRenewal, isDigestComputed, false);
    }

    /** Returns the namespace, or null if {@code map} refuses the write. */
    @Nullable
    Namespace findNamespace(ClusterMap map) {
        return map.namespaces().isPurged(digest) ? null : map.namespaces().findOpenByName(namespaceName);
    }

    /** Returns why {@link #findNamespace} has returned null. */
    Failed createRefusal(ClusterMap map) {
        return map.namespaces().findOpenByName(namespaceName) == null
                ? ClientOperation.createUnknownNamespaceError(map, namespaceName)
                : new Failed(ErrorCode.PURGED, "an operator has purged digest=" + digest);
    }

    static Failed createMismatch(Digest contentDigest, Digest expectedDigest) {
        return new Failed(
                ErrorCode.DIGEST_MISMATCH,
                "the content has digest=%s, expected %s".formatted(contentDigest, expectedDigest));
    }
}
