package io.epochstore.client.tree;

import io.epochstore.core.Digest;

/**
 * A tree that is completely stored or restored.
 *
 * @param digest of its root {@code Directory} message
 * @param size of that message, which the Remote Execution API needs beside the digest
 */
public record TreeResult(Digest digest, long size, TransferProgress totals) {}
