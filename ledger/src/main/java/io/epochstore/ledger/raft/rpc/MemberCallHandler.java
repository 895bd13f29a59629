package io.epochstore.ledger.raft.rpc;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Raft port. A call may wait for a disk or a commit, so each runs on a thread of its own. */
public final class MemberCallHandler implements RequestHandler {
    /** Serves one decoded call, and may block. */
    public interface Service {
        MemberReply handleCall(MemberRequest request) throws IOException, MembershipException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(MemberCallHandler.class);
    private static final int MAX_CALL_COUNT = 512;

    private final EventLoop loop;
    private final Executor threads;
    private final Service service;
    private int callCount;

    public MemberCallHandler(EventLoop loop, Executor threads, Service service) {
        this.loop = loop;
        this.threads = threads;
        this.service = service;
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        if (!(request instanceof Request.MemberCall(NestedValue payload))) {
            responder.accept(new Response.Failure(
                    ErrorCode.INVALID_REQUEST, "this is a ledger member's Raft port; storage nodes use its RPC port"));
        } else if (callCount >= MAX_CALL_COUNT) {
            responder.accept(new Response.Failure(ErrorCode.OVERLOADED, callCount + " calls are in progress"));
        } else {
            callCount++;
            threads.execute(() -> {
                Response response = new Response.MemberResult(MemberReply.CODEC.encode(serveCall(payload)));
                loop.execute(() -> {
                    callCount--;
                    responder.accept(response);
                });
            });
        }
    }

    private MemberReply serveCall(NestedValue payload) {
        try {
            return service.handleCall(MemberRequest.CODEC.decode(payload));
        } catch (IOException | MembershipException | DecodeException e) {
            return new MemberReply.Failure(String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LOG.warn("a call of another member failed", e);
            return new MemberReply.Failure(e.toString());
        }
    }
}
