/**
 * Decides which work a server starts. Work that is past its {@link Deadline} is dropped, a {@link LoadShedder} refuses work
 * while queueing delay stays high, and a {@link MemoryBudget} shares memory fairly among clients. {@link ServerAdmission}
 * combines the three for RPC, on real sockets and in the simulator. Nothing here has a clock, thread or socket of its own,
 * and every object is confined to one event loop.
 */
package io.epochstore.core.admission;
