package io.epochstore.bench.overload;

import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * A TCP proxy on loopback that limits the rate of each connection in each direction, as a slow link does. A server then
 * sees partial requests and a full send buffer, whatever the protocol is. Thread-safe.
 */
final class ThrottlingProxy implements AutoCloseable {
    /** Also the sockets' receive buffer. With the default one, the kernel would accept megabytes at once on loopback. */
    private static final int BUFFER_BYTES = 8 << 10;

    private static final int ACCEPT_BACKLOG = 4096;

    private final int bytesPerSecond;
    private final Map<Integer, ServerSocket> listenersByServerPort = new HashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean isThrottled = true;

    ThrottlingProxy(int bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns the loopback port whose connections are forwarded to {@code serverPort}. */
    synchronized int forwardPort(int serverPort) {
        return listenersByServerPort
                .computeIfAbsent(serverPort, this::openListener)
                .getLocalPort();
    }

    void removeThrottle() {
        isThrottled = false;
    }

    /** Interrupts the threads, each of which closes its sockets. */
    @Override
    public void close() {
        threads.shutdownNow();
    }

    private ServerSocket openListener(int serverPort) {
        try {
            ServerSocket listener = new ServerSocket();
            listener.setReceiveBufferSize(BUFFER_BYTES);
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ACCEPT_BACKLOG);
            threads.execute(() -> acceptConnections(listener, serverPort));
            return listener;
        } catch (IOException e) {
            throw new BenchException("cannot open a proxy for serverPort=%d: %s", serverPort, e);
        }
    }

    private void acceptConnections(ServerSocket listener, int serverPort) {
        try (listener) {
            while (true) {
                Socket client = listener.accept();
                threads.execute(() -> forwardConnection(client, serverPort));
            }
        } catch (IOException | RejectedExecutionException _) {
            // The proxy is closed. After any other error, the clients report refused connections.
        }
    }

    private void forwardConnection(Socket client, int serverPort) {
        try (client;
                Socket server = new Socket()) {
            server.setReceiveBufferSize(BUFFER_BYTES);
            server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
            threads.execute(() -> copyBytes(client, server));
            copyBytes(server, client);
        } catch (IOException | RejectedExecutionException _) {
            // The client sees a closed connection.
        }
    }

    private void copyBytes(Socket source, Socket target) {
        try (source;
                target) {
            target.setTcpNoDelay(true);
            InputStream input = source.getInputStream();
            OutputStream output = target.getOutputStream();
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                output.write(buffer, 0, length);
                if (isThrottled) {
                    Thread.sleep(Duration.ofNanos(length * RunClock.NANOS_PER_SECOND / bytesPerSecond));
                }
            }
        } catch (IOException | InterruptedException _) {
            // Both ends see a closed connection.
        }
    }
}
