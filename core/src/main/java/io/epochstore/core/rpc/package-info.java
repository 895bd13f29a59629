/** The interfaces through which protocol logic sends and serves requests, on real sockets or in the simulator. */
package io.epochstore.core.rpc;
