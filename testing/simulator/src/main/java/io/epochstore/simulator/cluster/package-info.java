/** The simulated cluster: storage machines, their data directories, ledger members and their ordered log. */
package io.epochstore.simulator.cluster;
