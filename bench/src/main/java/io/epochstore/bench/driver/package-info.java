/** Sends the benchmark's operations to a cluster, through the Java client or over HTTP, behind one interface. */
package io.epochstore.bench.driver;
