package io.epochstore.launcher;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.epochstore.common.RetirementMarker;
import io.epochstore.core.runtime.Endpoint;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A ledger member or storage node of a local cluster, as the manifest records it. */
public sealed interface ProcessEntry {
    String name();

    /** Returns the name of its JVM, which for nodes that share one is the name of the first. */
    default String processName() {
        return name();
    }

    /** Returns the ID that the process had when it was last started, or 0. */
    long pid();

    String dataDir();

    /** Returns {@code HOST:PORT} of the binary protocol. */
    String rpcAddress();

    /** Returns the ports on which it listens, with the HTTP port first. */
    List<Integer> listPorts();

    default Endpoint toEndpoint() {
        return Endpoint.parse(name() + "=" + rpcAddress());
    }

    /** A ledger member. */
    record Ledger(String name, long pid, URI adminUrl, String rpcAddress, String raftAddress, String dataDir)
            implements ProcessEntry {
        @Override
        public List<Integer> listPorts() {
            return List.of(
                    adminUrl.getPort(),
                    toEndpoint().port(),
                    Endpoint.parse(raftAddress).port());
        }

        /** Returns the member's name and ports in the syntax of {@code ledger members add}. */
        public String formatMemberAddress() {
            return "%s=%s:%s"
                    .formatted(
                            name,
                            adminUrl.getHost(),
                            listPorts().stream().map(String::valueOf).collect(Collectors.joining(":")));
        }

        Ledger withDataDir(String newDataDir) {
            return new Ledger(name, pid, adminUrl, rpcAddress, raftAddress, newDataDir);
        }

        Ledger withPid(long newPid) {
            return new Ledger(name, newPid, adminUrl, rpcAddress, raftAddress, dataDir);
        }
    }

    /** A storage node. */
    record Node(String name, String rack, String processName, long pid, URI httpUrl, String rpcAddress, String dataDir)
            implements ProcessEntry {
        /** Returns {@code HOST:PORT} of the gRPC services, which share the HTTP port. */
        @JsonProperty(value = "grpc_address", access = JsonProperty.Access.READ_ONLY)
        public String grpcAddress() {
            return httpUrl.getAuthority();
        }

        boolean hasRetired() {
            return new RetirementMarker(Path.of(dataDir)).exists();
        }

        @Override
        public List<Integer> listPorts() {
            return List.of(httpUrl.getPort(), toEndpoint().port());
        }

        Node withDataDir(String newDataDir) {
            return new Node(name, rack, processName, pid, httpUrl, rpcAddress, newDataDir);
        }

        Node withPid(long newPid) {
            return new Node(name, rack, processName, newPid, httpUrl, rpcAddress, dataDir);
        }
    }
}
