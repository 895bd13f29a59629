/**
 * The Java client. Applications use {@link io.epochstore.client.EpochstoreClient}, and code on an event loop uses
 * {@link io.epochstore.client.ProtocolClient}. The package-private state machines behind them implement the rules for
 * writes, reads and existence checks.
 */
package io.epochstore.client;
