/**
 * The server side of the admin API: parses HTTP requests, executes changes and queries, and serves the dashboard and
 * the ledger's metrics.
 */
package io.epochstore.ledger.admin;
