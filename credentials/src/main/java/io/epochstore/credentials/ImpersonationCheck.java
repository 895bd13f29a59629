package io.epochstore.credentials;

import io.epochstore.core.process.MachineIdentity;
import java.util.List;

/**
 * Refuses a certificate with which one machine could act as another.
 *
 * @param sharedHosts the hosts in the certificates of all storage machines
 */
record ImpersonationCheck(List<Machine> otherMachines, List<String> sharedHosts) {
    /** Throws {@link IllegalArgumentException} if the new machine conflicts with another. */
    void checkMachine(MachineIdentity identity, List<String> hosts) {
        if (identity.isMember()) {
            checkHosts(sharedHosts, hosts);
        }
        for (Machine other : otherMachines) {
            if (identity.overlapsNames(other.identity())) {
                throw new IllegalArgumentException(
                        "the names %s overlap %s of the machine %s; use other names, or revoke that machine"
                                .formatted(
                                        identity.namePatterns(),
                                        other.identity().describeProcesses(),
                                        other.name()));
            }
            if (identity.isMember() && !other.identity().isMember()) {
                checkHosts(other.hosts(), hosts);
            } else if (!identity.isMember() && other.identity().isMember()) {
                checkHosts(hosts, other.hosts());
                checkHosts(sharedHosts, other.hosts());
            }
        }
    }

    /** Throws {@link IllegalArgumentException} if a shared host covers the host of a ledger member. */
    void checkSharedHosts() {
        otherMachines.stream()
                .filter(other -> other.identity().isMember())
                .forEach(member -> checkHosts(sharedHosts, member.hosts()));
    }

    /**
     * A browser checks only the host before it sends the admin token. One storage machine may still name a member's host
     * exactly, since the two may run on the same machine.
     */
    private void checkHosts(List<String> storageHosts, List<String> memberHosts) {
        for (String storageHost : storageHosts) {
            for (String memberHost : memberHosts) {
                if (HostNames.isWildcardFor(storageHost, memberHost)
                        || (storageHost.equalsIgnoreCase(memberHost) && sharedHosts.contains(storageHost))) {
                    throw new IllegalArgumentException(
                            "the storage host %s, from --host or the file `hosts`, covers the ledger host %s, so a storage machine could obtain the admin token; give the members a domain of their own, or list the hosts one by one"
                                    .formatted(storageHost, memberHost));
                }
            }
        }
    }
}
