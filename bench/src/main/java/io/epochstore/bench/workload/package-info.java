/** The model of a workload file, with its phases and events, and the parser that validates it. */
package io.epochstore.bench.workload;
