package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.Namespace;
import org.jspecify.annotations.Nullable;

/**
 * Detects a bulk command that outlasts the namespace's retention, a sweep or a deletion, so that the blobs which it saved or renewed first may
 * have ended. Thread-safe. Its methods block, so they must not run on an event loop.
 */
public final class GenerationTracker {
    public static final String ENDED_MESSAGE =
            "the command has outlasted the namespace's retention, a sweep or a deletion, so the blobs that it saved or"
                    + " renewed first may be gone; repeat it, if need be with a longer retention";

    private final EpochstoreClient client;
    private volatile @Nullable Namespace firstNamespace;

    GenerationTracker(EpochstoreClient client) {
        this.client = client;
    }

    /** Whether the claims of the first recorded request have ended. */
    public boolean hasEnded() {
        Namespace first = firstNamespace;
        if (first == null) {
            return false;
        }
        Namespace current = findNamespace();
        return current == null || current.id() != first.id() || current.cutoff() > first.openGeneration();
    }

    /** Whether new claims outlive those of the first recorded request. */
    boolean hasAdvanced() {
        Namespace first = firstNamespace;
        if (first == null) {
            return false;
        }
        Namespace current = findNamespace();
        return current == null || current.openGeneration() != first.openGeneration();
    }

    boolean hasStarted() {
        return firstNamespace != null;
    }

    /** Only the first call with a map counts. A map from before the first answer may be of any age, and {@link #hasEnded} then errs towards true. */
    void recordStart() {
        if (firstNamespace == null) {
            synchronized (this) {
                if (firstNamespace == null) {
                    firstNamespace = findNamespace();
                }
            }
        }
    }

    /** Starts again, after all blobs so far have been renewed by the requests that {@code other} has recorded. */
    void continueFrom(GenerationTracker other) {
        firstNamespace = other.firstNamespace;
    }

    private @Nullable Namespace findNamespace() {
        ClusterMap map = client.findNewestMap();
        return map == null ? null : map.namespaces().index().namespacesByName().get(client.getNamespaceName());
    }
}
