/**
 * The event loop and datagram interfaces, addresses, and helpers that run on a loop. Protocol logic gets time and
 * randomness only from here, so that the simulator can replace them.
 */
package io.epochstore.core.runtime;
