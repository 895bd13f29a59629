package io.epochstore.node.gateway;

import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.core.runtime.EventLoop;
import java.util.function.LongConsumer;

/**
 * The storage node in the gateway's process: its loop, and the handler that serves requests on it.
 *
 * @param pollIntervalSetter applies the interval of a {@link SaturationPacer} to that loop
 */
public record LocalReplica(
        EventLoop loop, RequestHandler handler, WritePreparer preparer, LongConsumer pollIntervalSetter) {}
