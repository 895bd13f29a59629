/** Merges the results of load generators into a report, and renders it as text and as a latency plot. */
package io.epochstore.bench.report;
