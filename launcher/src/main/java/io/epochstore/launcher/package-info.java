/**
 * Runs a cluster of real processes on one machine, for the {@code cluster} command, benchmarks and tests. It allocates
 * ports, writes configuration files, controls the processes and injects network partitions.
 */
package io.epochstore.launcher;
