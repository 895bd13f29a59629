/**
 * The run clock and the exception that all packages of the benchmark share. The entry point is in
 * {@code bench.command}.
 */
package io.epochstore.bench;
