/** The event loop, RPC and datagram interfaces on Netty, with framing, the handshake and version negotiation. */
package io.epochstore.net;
