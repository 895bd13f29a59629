/** The immutable records in which the ledger reports the cluster, its nodes and its operations. */
package io.epochstore.ledger.view;
