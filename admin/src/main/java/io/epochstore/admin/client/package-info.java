/**
 * The blocking client of the ledger's admin API, with its request and response types. It fails over between ledger
 * members.
 */
package io.epochstore.admin.client;
