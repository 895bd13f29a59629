package io.epochstore.grpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import java.util.function.LongConsumer;

/** Reports the bytes of a call's next message as they arrive, which a call's listener sees only when it is complete. */
final class InputTracer extends ServerStreamTracer {
    private static final Context.Key<InputTracer> KEY = Context.key("input-tracer");

    private LongConsumer listener = _ -> {};

    /** Sets the listener of the call that is starting on this thread. */
    static void setCurrentListener(LongConsumer listener) {
        KEY.get().listener = listener;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(KEY, this);
    }

    @Override
    public void inboundWireSize(long byteCount) {
        listener.accept(byteCount);
    }
}
