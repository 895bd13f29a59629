/** Runs the production protocol classes as a whole cluster on one thread. A seed determines each run. */
package io.epochstore.simulator;
