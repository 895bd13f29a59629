package io.epochstore.client;

import io.epochstore.core.Digest;
import java.util.List;

/** The outcome of an existence check. */
public sealed interface ExistenceResult permits ExistenceResult.Checked, Failed {
    /**
     * Every digest that is not in {@code missing} is saved (P3). Both lists are in request order.
     *
     * @param missing the blobs to upload, which include {@code undecided}
     * @param undecided the blobs that could be proven neither saved nor absent in time
     */
    record Checked(List<Digest> missing, List<Digest> undecided) implements ExistenceResult {}
}
