/**
 * Transfers of many files, and directory trees in the Remote Execution API's format. {@link TreeClient} is the entry point,
 * and uses only the public operations of {@code EpochstoreClient}.
 */
package io.epochstore.client.tree;
