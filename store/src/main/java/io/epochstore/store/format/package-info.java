/** The names and byte layouts of the store's files: records, segment summaries, checkpoints and the identity. */
package io.epochstore.store.format;
