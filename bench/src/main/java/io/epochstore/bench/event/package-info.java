/** Executes a workload's timed events, which are faults and operator requests, and records their progress. */
package io.epochstore.bench.event;
