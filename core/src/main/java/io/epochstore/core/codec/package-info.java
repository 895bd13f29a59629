/** The versioned binary encoding of messages and stored records, derived from their record and sealed types. */
package io.epochstore.core.codec;
