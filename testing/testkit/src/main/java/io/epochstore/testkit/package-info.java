/** Simulated time, event loops and network, for deterministic tests and the simulator. */
package io.epochstore.testkit;
