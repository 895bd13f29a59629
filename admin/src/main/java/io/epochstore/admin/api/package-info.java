/**
 * The admin API's routes and schemas, which the ledger serves and every client reads. Each record is one JSON object,
 * with its components in order. An enumerated field is held as text, so that a client can show a value that a newer
 * release has added; its typed accessor returns null for such a value.
 */
package io.epochstore.admin.api;
