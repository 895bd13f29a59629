/** The microbenchmarks: throughput of small operations, streaming of large blobs, and data movement between nodes. */
package io.epochstore.bench.micro;
