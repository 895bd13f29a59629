/** Checks the protocol's invariants against the messages, disks and ledger states of a simulated cluster. */
package io.epochstore.simulator.check;
