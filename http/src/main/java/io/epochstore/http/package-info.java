/**
 * The HTTP server that the gateway and the admin API share: connections, routing, authorization, and the admission of
 * requests by queueing delay and memory. A connection moves to a separate loop for a large transfer.
 */
package io.epochstore.http;
