/**
 * Assembles one benchmark run: the cluster, the load generator, CPU affinity, and the monitors of the map and the
 * servers.
 */
package io.epochstore.bench.run;
