package io.epochstore.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps sockets from taking the process's last file descriptors, without which a ledger member or a store cannot open a file. The kernel
 * assigns the lowest free number, so a socket's number shows how many are in use. HTTP gives way first, and a server's own calls last.
 */
public record DescriptorReserve(long firstReservedNumber) {
    private static final Pattern LIMIT_SYNTAX = Pattern.compile("Max open files +(\\d{1,18}) ");
    private static final long PROCESS_LIMIT = readProcessLimit();
    private static final long RESERVED_COUNT = Math.min(1024, PROCESS_LIMIT / 4);

    public static final DescriptorReserve HTTP = new DescriptorReserve(PROCESS_LIMIT - RESERVED_COUNT);
    static final DescriptorReserve RPC = new DescriptorReserve(PROCESS_LIMIT - RESERVED_COUNT / 2);
    static final DescriptorReserve OUTGOING = new DescriptorReserve(PROCESS_LIMIT - RESERVED_COUNT / 4);

    /** Whether {@code channel} has a reserved descriptor, and so must be closed. Always false without the native transport. */
    public boolean isUsedBy(Channel channel) {
        return channel instanceof UnixChannel socket && socket.fd().intValue() >= firstReservedNumber;
    }

    private static long readProcessLimit() {
        try {
            Matcher matcher = LIMIT_SYNTAX.matcher(Files.readString(Path.of("/proc/self/limits")));
            return matcher.find() ? Long.parseLong(matcher.group(1)) : Long.MAX_VALUE;
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }
}
