package io.epochstore.node.gateway;

import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.WritePreparer;
import io.epochstore.core.runtime.EventLoop;

/** The storage node in the gateway's process: its loop, and the handler that serves requests on it. */
public record LocalReplica(EventLoop loop, RequestHandler handler, WritePreparer preparer) {}
