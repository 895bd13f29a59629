package io.epochstore.cli.server;

import io.epochstore.node.membership.StopCause;
import java.util.Optional;
import java.util.concurrent.Callable;

/**
 * A started storage node or ledger member.
 *
 * @param process may be closed repeatedly, and from any thread
 * @param termination blocks until the server has stopped, and returns the cause unless it was closed or removed
 */
record Server(AutoCloseable process, Callable<Optional<StopCause>> termination) {}
