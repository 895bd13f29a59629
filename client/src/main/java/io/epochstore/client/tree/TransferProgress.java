package io.epochstore.client.tree;

/**
 * The state of a transfer of regular files.
 *
 * @param totalBytes 0 if the sizes are not known in advance
 * @param skippedFileCount those of the done files that were saved already, or were correct in the output directory
 */
public record TransferProgress(
        long totalFileCount, long totalBytes, long doneFileCount, long doneBytes, long skippedFileCount) {}
