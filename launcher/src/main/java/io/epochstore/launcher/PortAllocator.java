package io.epochstore.launcher;

import io.epochstore.common.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Hands out loopback ports in ascending order. */
public final class PortAllocator implements AutoCloseable {
    /** Automatic ports stay below the kernel's default ephemeral range. For any other range, {@link #tryHoldPort} protects them. */
    private static final int FIRST_AUTOMATIC_PORT = 20_000;

    private static final int BLOCK_SIZE = 64;
    private static final int BLOCK_COUNT = 192;

    /** A socket bound to the first port of a block keeps other launchers out of it, also while a process is down. */
    private final List<ServerSocket> reservations = new ArrayList<>();

    private final List<Socket> heldPorts = new ArrayList<>();
    private final Set<Integer> excludedPorts = new HashSet<>();
    private final boolean isAutomatic;
    private int nextPort;

    /** Starts at {@code firstPort}, or with 0 in a block of ports that it reserves. */
    public PortAllocator(int firstPort) {
        this.isAutomatic = firstPort == 0;
        this.nextPort = firstPort;
    }

    /** Skips the ports below {@code port}. Has no effect on automatic ports. */
    synchronized void advanceTo(int port) {
        if (!isAutomatic) {
            nextPort = Math.max(nextPort, port);
        }
    }

    /** Never hands out {@code ports}, even while they are free. */
    synchronized void excludePorts(List<Integer> ports) {
        excludedPorts.addAll(ports);
        advanceTo(Collections.max(ports) + 1);
    }

    /** Returns the next {@code count} ports that are free. */
    public synchronized List<Integer> allocatePorts(int count) {
        List<Integer> ports = new ArrayList<>();
        while (ports.size() < count) {
            if (isAutomatic && (nextPort == 0 || (nextPort - FIRST_AUTOMATIC_PORT) % BLOCK_SIZE == 0)) {
                nextPort = reserveBlock() + 1;
            }
            if (nextPort > 0xffff) {
                throw new ToolException("no free port is left below 65536; choose a lower base port");
            }
            if (!excludedPorts.contains(nextPort) && isFree(nextPort) && (!isAutomatic || tryHoldPort(nextPort))) {
                ports.add(nextPort);
            }
            nextPort++;
        }
        return ports;
    }

    static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Binds a socket that does not listen to {@code port}. Linux then gives the port to no outgoing connection, also while its
     * process is down, but a server with {@code SO_REUSEADDR} can still listen on it.
     */
    private boolean tryHoldPort(int port) {
        var socket = new Socket();
        heldPorts.add(socket);
        try {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private int reserveBlock() {
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        IOException lastFailure = null;
        for (int offset = 0; offset < BLOCK_COUNT; offset++) {
            int port = FIRST_AUTOMATIC_PORT + (firstBlock + offset) % BLOCK_COUNT * BLOCK_SIZE;
            try {
                reservations.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
                return port;
            } catch (IOException e) {
                lastFailure = e;
            }
        }
        throw new ToolException("no block of ports is free", Objects.requireNonNull(lastFailure));
    }

    @Override
    public synchronized void close() {
        try {
            for (ServerSocket reservation : reservations) {
                reservation.close();
            }
            for (Socket socket : heldPorts) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
