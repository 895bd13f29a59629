package io.epochstore.cli.server;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Parsers;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.node.process.NodeProcessConfig;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of one storage node. */
final class NodeSettings extends ProcessSettings {
    @Option(names = "--rack", paramLabel = "RACK", description = "Its failure domain. Required.")
    @Nullable
    String rack;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The address at which others reach it. Default: that of --listen.")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--host",
            paramLabel = "NAME",
            description = "Its machine; copies go to distinct machines where possible. Default: that of --advertise.")
    @Nullable
    String host;

    @Option(names = "--http-port", paramLabel = "PORT", description = "The port of the HTTP data API. Default: 7410.")
    int httpPort = 7410;

    @Option(
            names = "--rpc-port",
            paramLabel = "PORT",
            description = "The TCP port of the binary protocol and the UDP port of gossip. Default: the HTTP port + 1.")
    @Nullable
    Integer rpcPort;

    @Option(
            names = "--capacity",
            paramLabel = "SIZE",
            converter = Parsers.ByteCountConverter.class,
            description = "The most that it stores, and its weight. Default: the size of the file system.")
    @Nullable
    Long capacityBytes;

    @Option(names = "--gateway-threads", paramLabel = "N", description = "The threads that serve HTTP. Default: 1.")
    int gatewayThreadCount = 1;

    NodeProcessConfig toConfig() {
        String address = Objects.requireNonNullElse(advertisedHost, listenHost);
        if (address.equals("0.0.0.0") || address.equals("::")) {
            throw new CommandException(
                    ExitCode.USAGE, "others cannot reach the address %s; set advertise".formatted(address));
        }
        String addressError = Endpoint.findHostError(advertisedHost == null ? "listen" : "advertise", address);
        if (addressError != null) {
            throw new CommandException(ExitCode.USAGE, addressError);
        }
        if (capacityBytes != null && capacityBytes == 0) {
            throw new CommandException(ExitCode.USAGE, "capacity is 0; omit it to use the whole file system");
        }
        return new NodeProcessConfig(
                getClusterId(),
                getName(),
                requireValue(rack, "rack"),
                Objects.requireNonNullElse(host, address),
                getDataDirectory(),
                listLedgerMembers().stream().map(MemberAddress::getRpcEndpoint).toList(),
                listenHost,
                address,
                Objects.requireNonNullElse(rpcPort, httpPort == 0 ? 0 : httpPort + 1),
                httpPort,
                Objects.requireNonNullElse(capacityBytes, 0L),
                gatewayThreadCount,
                loadCredentials(false),
                isInsecureAllowed);
    }
}
