/** Generates open-loop and closed-loop load, chooses the blob of each operation, and records statistics per second. */
package io.epochstore.bench.load;
