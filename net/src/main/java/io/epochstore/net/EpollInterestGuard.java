package io.epochstore.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps every socket in its epoll set. Netty 4.2.21 removes one that awaits no event, as after a half-close, and then fails with {@code
 * ENOENT} when it must await one again. Such a socket stays edge-triggered instead, so that a reset wakes the loop only once.
 */
record EpollInterestGuard(IoHandler delegate) implements IoHandler {
    private static final EpollIoOps NO_EVENTS = EpollIoOps.valueOf(0);

    static IoHandlerFactory wrapFactory(IoHandlerFactory factory) {
        return executor -> new EpollInterestGuard(factory.newHandler(executor));
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(delegate.register(handle));
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return delegate.run(context);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    private record Registration(IoRegistration delegate) implements IoRegistration {
        @Override
        public long submit(IoOps operations) {
            return delegate.submit(NO_EVENTS.equals(operations) ? EpollIoOps.EPOLLET : operations);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
        public <T> T attachment() {
            return delegate.attachment();
        }

        @Override
        public boolean isValid() {
            return delegate.isValid();
        }

        @Override
        public boolean cancel() {
            return delegate.cancel();
        }
    }
}
