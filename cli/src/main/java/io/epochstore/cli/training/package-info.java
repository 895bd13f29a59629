/** The training runs from which the scripts in {@code bin/} build the JVM's ahead-of-time caches. */
package io.epochstore.cli.training;
