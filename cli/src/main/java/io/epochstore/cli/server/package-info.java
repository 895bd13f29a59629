/**
 * The {@code server} and {@code ledger} commands. They read configuration files, set up logging, run storage nodes and
 * ledger members, and manage the ledger's members and backups.
 */
package io.epochstore.cli.server;
