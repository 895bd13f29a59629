package io.epochstore.launcher;

import io.epochstore.common.Polling;
import io.epochstore.common.ToolException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops the traffic between a group of a local cluster's processes and the rest, until it is closed.
 *
 * <p>The rules are in an nftables table that matches only loopback packets to or from the cluster's ports. The sender
 * is known by its group ID, or for a native client by its source address. The table belongs to an {@code nft} child
 * process, so the kernel removes it even if this JVM is killed. HTTP and admin ports remain open to callers outside the
 * cluster, so that both sides can be observed.
 */
public final class NetworkPartition implements AutoCloseable {
    /** Whose requests and datagrams are dropped. The responses to those requests are dropped too. */
    public enum Direction {
        BOTH,
        /** The rest still reaches the group. */
        FROM_GROUP,
        /** The group still reaches the rest. */
        TO_GROUP
    }

    /** A line of {@code ss -Htnp}: the local address and port, the peer's port, and the PID. */
    private static final Pattern CONNECTION =
            Pattern.compile("(\\d+\\.\\d+\\.\\d+\\.\\d+)]?:(\\d+)\\s+\\S+:(\\d+)\\s.*?pid=(\\d+)");

    private final String tableName =
            "epochstore_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    private final Process nft;

    /** The senders and the receivers of one direction. */
    private record Cut(
            List<ProcessEntry> senders, List<ProcessEntry> receivers, Set<String> groupClients, boolean isFromGroup) {
        List<Integer> listReceiverPorts() {
            return receivers.stream()
                    .flatMap(entry -> entry.listPorts().stream())
                    .toList();
        }

        List<Integer> listReceiverRpcPorts() {
            return receivers.stream().map(entry -> entry.toEndpoint().port()).toList();
        }
    }

    static NetworkPartition separateGroup(
            ClusterManifest manifest, Collection<String> names, Collection<InetAddress> clients, Direction direction) {
        List<ProcessEntry> group = names.stream().map(manifest::getProcess).toList();
        List<ProcessEntry> rest = manifest.listProcesses().stream()
                .filter(entry -> !group.contains(entry))
                .toList();
        if (group.isEmpty() || rest.isEmpty()) {
            throw new ToolException("a partition needs a process on each side, but the group is " + names);
        }
        Set<String> groupClients = formatAddresses(clients);
        List<Cut> cuts = new ArrayList<>();
        if (direction != Direction.TO_GROUP) {
            cuts.add(new Cut(group, rest, groupClients, true));
        }
        if (direction != Direction.FROM_GROUP) {
            cuts.add(new Cut(rest, group, groupClients, false));
        }
        return new NetworkPartition(manifest, cuts);
    }

    static NetworkPartition cutLinks(
            ClusterManifest manifest,
            Collection<String> names,
            Collection<String> otherNames,
            Collection<InetAddress> otherClients) {
        List<ProcessEntry> group = names.stream().map(manifest::getProcess).toList();
        List<ProcessEntry> others =
                otherNames.stream().map(manifest::getProcess).toList();
        return new NetworkPartition(
                manifest,
                List.of(
                        new Cut(group, others, Set.of(), true),
                        new Cut(others, group, formatAddresses(otherClients), true)));
    }

    private NetworkPartition(ClusterManifest manifest, List<Cut> cuts) {
        if (manifest.processOptions().firstGroupId() == null) {
            throw new ToolException("the cluster was not created as partitionable");
        }
        try {
            nft = new ProcessBuilder("nft", "--interactive")
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new ToolException("cannot run nft, from the package nftables", e);
        }
        try {
            applyCommands(List.of("add table ip %s { flags owner; }".formatted(tableName)), "add table");
            // Requests are dropped first, so that no connection is established after the existing ones are listed.
            addChain(
                    "requests",
                    cuts.stream()
                            .flatMap(cut -> listRequestRules(manifest, cut))
                            .toList());
            String connections = SystemCommands.runCommand(List.of("ss", "-Htnp", "dst", "127.0.0.1"));
            addChain(
                    "responses",
                    cuts.stream()
                            .flatMap(cut -> listResponseRules(manifest, cut, connections))
                            .toList());
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Whether this process may partition a cluster, which takes root, {@code nft}, {@code ss} and {@code setpriv}. */
    public static boolean isSupported() {
        try {
            SystemCommands.runCommand(
                    List.of("sh", "-c", "nft list tables && ss -V && setpriv --keep-groups --regid 1 true"));
            return true;
        } catch (ToolException e) {
            return false;
        }
    }

    /** Returns a distinct source address for the native client with this index, from 0 to 253. */
    public static InetAddress getClientAddress(int index) {
        return InetAddress.ofLiteral("127.0.1." + (Objects.checkIndex(index, 254) + 1));
    }

    private static Stream<String> listRequestRules(ClusterManifest manifest, Cut cut) {
        Stream<String> serverRule = cut.senders.isEmpty() || cut.receivers.isEmpty()
                ? Stream.empty()
                : Stream.of("meta skgid %s meta l4proto { tcp, udp } th dport %s"
                        .formatted(formatGroupIds(manifest, cut.senders), formatSet(cut.listReceiverPorts())));
        if (cut.isFromGroup && cut.groupClients.isEmpty()) {
            return serverRule;
        }
        String sourceMatch = cut.groupClients.isEmpty()
                ? ""
                : "ip saddr %s %s".formatted(cut.isFromGroup ? "" : "!=", formatSet(cut.groupClients));
        return Stream.concat(
                serverRule,
                Stream.of("meta skgid != %s %s tcp dport %s"
                        .formatted(
                                formatGroupIds(manifest, manifest.listProcesses()),
                                sourceMatch,
                                formatSet(cut.listReceiverRpcPorts()))));
    }

    private static Stream<String> listResponseRules(ClusterManifest manifest, Cut cut, String connections) {
        Set<Long> serverPids =
                manifest.listProcesses().stream().map(ProcessEntry::pid).collect(Collectors.toSet());
        Set<Long> senderPids = cut.senders.stream().map(ProcessEntry::pid).collect(Collectors.toSet());
        Set<Integer> ports = Set.copyOf(cut.listReceiverPorts());
        Set<Integer> rpcPorts = Set.copyOf(cut.listReceiverRpcPorts());
        List<String> flows = CONNECTION
                .matcher(connections)
                .results()
                .filter(match -> {
                    long pid = Long.parseLong(match.group(4));
                    int peerPort = Integer.parseInt(match.group(3));
                    return serverPids.contains(pid)
                            ? senderPids.contains(pid) && ports.contains(peerPort)
                            : cut.groupClients.contains(match.group(1)) == cut.isFromGroup
                                    && rpcPorts.contains(peerPort);
                })
                .map(match -> "%s . %s . %s".formatted(match.group(3), match.group(1), match.group(2)))
                .toList();
        return flows.isEmpty() ? Stream.empty() : Stream.of("tcp sport . ip daddr . tcp dport " + formatSet(flows));
    }

    /** Adds a chain that drops what {@code rules} match, in one transaction, and waits until the kernel has it. */
    private void addChain(String chainName, List<String> rules) {
        List<String> commands = new ArrayList<>();
        commands.add("add chain ip %s %s { type filter hook postrouting priority 0; }".formatted(tableName, chainName));
        rules.forEach(rule -> commands.add("add rule ip %s %s oif lo %s drop".formatted(tableName, chainName, rule)));
        applyCommands(commands, chainName);
        Polling.waitUntil(
                "nft to apply " + commands,
                Duration.ofSeconds(30),
                () -> SystemCommands.runCommand(List.of("nft", "list", "chains", "ip"))
                        .matches("(?s).*%s \\{((?!\ntable ).)*chain %s .*".formatted(tableName, chainName)));
    }

    private void applyCommands(List<String> commands, String description) {
        try {
            nft.getOutputStream().write((String.join("; ", commands) + "\n").getBytes(StandardCharsets.UTF_8));
            nft.getOutputStream().flush();
        } catch (IOException e) {
            throw new ToolException("nft has exited before " + description, e);
        }
    }

    private static String formatGroupIds(ClusterManifest manifest, List<ProcessEntry> entries) {
        return formatSet(entries.stream()
                .map(entry -> ProcessControl.getGroupId(entry, manifest.processOptions()))
                .toList());
    }

    private static Set<String> formatAddresses(Collection<InetAddress> addresses) {
        return addresses.stream().map(InetAddress::getHostAddress).collect(Collectors.toSet());
    }

    private static String formatSet(Collection<?> elements) {
        return elements.stream().map(String::valueOf).distinct().collect(Collectors.joining(", ", "{ ", " }"));
    }

    /** Heals the partition. */
    @Override
    public void close() {
        nft.destroyForcibly().onExit().join();
    }
}
