package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux drop connection attempts before they cost the server anything. To the client that is a full accept queue, and its
 * kernel repeats the attempt after a second. Accepted sockets inherit the filter, so it passes everything but a SYN.
 *
 * @param dropsAll whether it applies to all clients, and not only to {@code addresses}
 */
record SynFilter(boolean dropsAll, Set<InetAddress> addresses) {
    static final SynFilter NONE = new SynFilter(false, Set.of());
    static final SynFilter ALL = new SynFilter(true, Set.of());

    private static final Logger LOG = LoggerFactory.getLogger(SynFilter.class);

    private static final int SOL_SOCKET = 1;
    private static final int SOCK_FPROG_BYTES = 16;
    private static final int SOCK_FILTER_BYTES = 8;
    private static final RawUnixChannelOption ATTACH =
            new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, 26, SOCK_FPROG_BYTES);
    private static final IntegerUnixChannelOption DETACH =
            new IntegerUnixChannelOption("SO_DETACH_FILTER", SOL_SOCKET, 27);

    // Opcodes of classic BPF. Offsets count from the TCP header, or from SKF_NET_OFF for the IP header.
    private static final int LOAD_WORD = 0x20;
    private static final int LOAD_BYTE = 0x30;
    private static final int MULTIPLY = 0x24;
    private static final int COPY_TO_X = 0x07;
    private static final int ADD_X = 0x0c;
    private static final int JUMP = 0x05;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int JUMP_IF_SET = 0x45;
    private static final int RETURN = 0x06;
    private static final int SKF_NET_OFF = -0x100000;

    private static final int TCP_FLAGS_OFFSET = 13;
    private static final int SYN_FLAG = 0x02;
    private static final int IPV6_VERSION_BIT = 0x20;
    private static final int IPV4_SOURCE_OFFSET = SKF_NET_OFF + 12;
    private static final int IPV6_SOURCE_OFFSET = SKF_NET_OFF + 8;
    private static final int IPV6_ADDRESS_BYTES = 16;
    private static final int HASH_MULTIPLIER = 0x9e3779b1;

    private static final Instruction PASS = new Instruction(RETURN, -1);
    private static final Instruction DROP = new Instruction(RETURN, 0);

    private record Instruction(int opcode, int operand, int skipCountIfTrue, int skipCountIfFalse) {
        Instruction(int opcode, int operand) {
            this(opcode, operand, 0, 0);
        }
    }

    /** Replaces the filter of {@code listener}, on its loop, where it cannot close meanwhile. Has no effect without epoll. */
    void applyTo(Channel listener) {
        try {
            listener.eventLoop().execute(() -> {
                if (listener instanceof EpollServerSocketChannel && listener.isOpen()) {
                    replaceFilter(listener);
                }
            });
        } catch (RejectedExecutionException _) {
            // The listener has closed with its loop.
        }
    }

    /** If the kernel refuses the program, the previous one must not stay. */
    private void replaceFilter(Channel listener) {
        if (equals(NONE) || !tryAttach(listener)) {
            try {
                listener.config().setOption(DETACH, 0);
            } catch (ChannelException e) {
                LOG.debug("listener={} had no socket filter", listener, e);
            }
        }
    }

    private boolean tryAttach(Channel listener) {
        List<Instruction> program = compileProgram();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment segment = arena.allocate((long) program.size() * SOCK_FILTER_BYTES);
            ByteBuffer code = segment.asByteBuffer().order(ByteOrder.nativeOrder());
            for (Instruction instruction : program) {
                code.putShort((short) instruction.opcode())
                        .put((byte) instruction.skipCountIfTrue())
                        .put((byte) instruction.skipCountIfFalse())
                        .putInt(instruction.operand());
            }
            ByteBuffer header = arena.allocate(SOCK_FPROG_BYTES)
                    .asByteBuffer()
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) program.size())
                    .putLong(Long.BYTES, segment.address());
            return listener.config().setOption(ATTACH, header);
        } catch (ChannelException e) {
            LOG.debug("cannot attach a socket filter to listener={}", listener, e);
            return false;
        }
    }

    private List<Instruction> compileProgram() {
        List<Instruction> ipv6Hash = new ArrayList<>(List.of(new Instruction(LOAD_WORD, IPV6_SOURCE_OFFSET)));
        for (int offset = Integer.BYTES; offset < IPV6_ADDRESS_BYTES; offset += Integer.BYTES) {
            ipv6Hash.addAll(List.of(
                    new Instruction(MULTIPLY, HASH_MULTIPLIER),
                    new Instruction(COPY_TO_X, 0),
                    new Instruction(LOAD_WORD, IPV6_SOURCE_OFFSET + offset),
                    new Instruction(ADD_X, 0)));
        }
        List<Instruction> program = new ArrayList<>(List.of(
                new Instruction(LOAD_BYTE, TCP_FLAGS_OFFSET),
                new Instruction(JUMP_IF_SET, SYN_FLAG, 1, 0),
                PASS,
                new Instruction(LOAD_BYTE, SKF_NET_OFF),
                new Instruction(JUMP_IF_SET, IPV6_VERSION_BIT, 2, 0),
                new Instruction(LOAD_WORD, IPV4_SOURCE_OFFSET),
                new Instruction(JUMP, ipv6Hash.size())));
        program.addAll(ipv6Hash);
        for (InetAddress address : addresses) {
            program.addAll(List.of(new Instruction(JUMP_IF_EQUAL, hashAddress(address), 0, 1), DROP));
        }
        program.add(dropsAll ? DROP : PASS);
        return program;
    }

    /** Returns what the program computes from a source address. For IPv4 that is the address itself. */
    private static int hashAddress(InetAddress address) {
        ByteBuffer words = ByteBuffer.wrap(address.getAddress());
        int hash = 0;
        while (words.hasRemaining()) {
            hash = hash * HASH_MULTIPLIER + words.getInt();
        }
        return hash;
    }
}
