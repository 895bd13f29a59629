/** The blocking client of the ledger's admin API. It fails over between ledger members. */
package io.epochstore.admin.client;
