/** Generates the benchmark's blobs, and records which of them are saved, so that any answer can be checked. */
package io.epochstore.bench.blob;
