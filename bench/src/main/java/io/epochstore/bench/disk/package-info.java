/** A workload's writes and syncs without a store or a network, which shows the PUT latency that the disk alone permits. */
package io.epochstore.bench.disk;
