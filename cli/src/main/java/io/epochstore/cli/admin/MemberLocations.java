package io.epochstore.cli.admin;

import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.NodeStatus;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the ledger members that share a machine with storage nodes, by boot ID, host name or IP address. */
final class MemberLocations {
    private final Map<String, Set<String>> aliasesByHost = new HashMap<>();
    private final List<LedgerStatus.Member> members;

    MemberLocations(List<LedgerStatus.Member> members) {
        this.members = members;
    }

    /** Returns the names of the members that a stop of {@code target} may stop. */
    List<String> listMemberNames(PatchTarget target) {
        return members.stream()
                .filter(member -> target.nodes().stream().anyMatch(node -> sharesMachine(member, node)))
                .map(LedgerStatus.Member::name)
                .toList();
    }

    /** A node's {@code host} is a label, which is not resolved. */
    private boolean sharesMachine(LedgerStatus.Member member, NodeStatus node) {
        Set<String> aliases = getAliases(URI.create(member.adminUrl()).getAuthority());
        return (member.bootId() != null && member.bootId().equals(node.bootId()))
                || aliases.contains(node.host().toLowerCase(Locale.ROOT))
                || !Collections.disjoint(aliases, getAliases(node.address()));
    }

    private Set<String> getAliases(String hostAndPort) {
        String host = hostAndPort.substring(0, hostAndPort.lastIndexOf(':'));
        return aliasesByHost.computeIfAbsent(host.toLowerCase(Locale.ROOT), MemberLocations::resolveAliases);
    }

    /** Returns {@code host}, and its IP addresses if this machine can resolve it. */
    private static Set<String> resolveAliases(String host) {
        try {
            return Stream.concat(
                            Stream.of(host),
                            Stream.of(InetAddress.getAllByName(host)).map(InetAddress::getHostAddress))
                    .collect(Collectors.toSet());
        } catch (UnknownHostException e) {
            return Set.of(host);
        }
    }
}
