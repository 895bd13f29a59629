/** Drives a simulated cluster with clients, operator requests and faults, and then waits for it to converge. */
package io.epochstore.simulator.driver;
