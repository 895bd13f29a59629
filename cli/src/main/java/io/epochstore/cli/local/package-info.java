/** The commands that run a local cluster and create credentials. */
package io.epochstore.cli.local;
