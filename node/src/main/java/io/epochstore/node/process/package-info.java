/** Runs a storage node on real threads, sockets and a disk. */
package io.epochstore.node.process;
