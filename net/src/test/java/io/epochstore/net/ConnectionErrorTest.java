package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.Endpoint;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Errors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.NotYetConnectedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An error of one address or socket must not reach the loop, which would stop the process. Closing the fixture checks that. */
@Timeout(60)
class ConnectionErrorTest {
    @Test
    void treatsAPortOutOfRangeAsUnreachable() throws Exception {
        try (var fixture = new RpcFixture()) {
            var target = new Endpoint("node-1", RpcFixture.HOST, 70_000);
            var datagrams = NettyDatagramTransport.start(
                    fixture.clientLoop, RpcFixture.createConfig(RpcFixture.CLUSTER_ID, 0, null));
            CompletableFuture.runAsync(() -> datagrams.sendDatagram(target, new byte[1]), fixture.clientLoop)
                    .get();

            RpcFixture.assertFailure(fixture.pingServer(target), ErrorCode.UNREACHABLE, "port");
            datagrams.close();
        }
    }

    @Test
    void reportsOnlyProgrammerErrorsToTheLoop() throws Exception {
        try (var fixture = new RpcFixture()) {
            ServerConfig config = RpcFixture.createConfig(RpcFixture.CLUSTER_ID, 0, null);
            RpcServer server = RpcServer.start(fixture.serverLoop, config, RpcFixture.ECHO_HANDLER);
            var diskError = new UncheckedIOException(new IOException("disk"));
            for (Throwable cause : List.of(
                    new NotYetConnectedException(),
                    new ChannelException("setsockopt"),
                    new UncheckedIOException(Errors.newIOException("epoll_ctl", Errors.ERRNO_ENOENT_NEGATIVE)),
                    diskError)) {
                CompletableFuture.runAsync(
                                () -> new ServerConnection(
                                                fixture.serverLoop, server, config, RpcFixture.ECHO_HANDLER, null)
                                        .exceptionCaught(null, cause),
                                fixture.serverLoop)
                        .get();
            }

            assertThat(fixture.uncaughtExceptions).containsExactly(diskError);
            fixture.uncaughtExceptions.clear();
        }
    }
}
