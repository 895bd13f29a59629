/**
 * Checks each answer of a benchmark run, counts copies, and decides whether an injected fault permits a failed
 * operation.
 */
package io.epochstore.bench.check;
