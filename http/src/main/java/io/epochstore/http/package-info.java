/**
 * The HTTP server that the gateway and the admin API share: connections, routing, authorization and bounded request
 * bodies.
 */
package io.epochstore.http;
