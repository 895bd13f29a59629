package io.epochstore.cli.local;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.credentials.CredentialsDirectory;
import io.epochstore.credentials.Machine;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.storage.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** Converts the credentials of release 0.1.0, in which all machines shared one certificate and had the tokens themselves. */
@Command(name = "convert", description = "Convert a directory of release 0.1.0. Clients keep their tokens and ca.pem.")
final class ConvertCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR")
    Path directory = Path.of("");

    @Option(
            names = "--backup",
            paramLabel = "FILE",
            description = "A ledger backup. Each storage machine in it gets a directory.")
    @Nullable
    Path backupFile;

    @Option(
            names = "--ledger",
            paramLabel = "NAME=HOST:PORT",
            split = Parsers.COMMA,
            splitSynopsisLabel = ",",
            description = "The ledger's members, as in a configuration file. Each gets a directory.")
    List<MemberAddress> members = new ArrayList<>();

    @Mixin
    final CredentialsCommand.SharedHostOption hostOption = new CredentialsCommand.SharedHostOption();

    @ParentCommand
    @Nullable
    CredentialsCommand parent;

    @Override
    public Integer call() throws IOException {
        CredentialsDirectory credentials = new CredentialsDirectory(directory);
        boolean isLocal = LocalCluster.findClusterDirectory(credentials).isPresent();
        if (isLocal && (backupFile != null || !members.isEmpty())) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "a local cluster issues its certificates when it starts; omit --backup and --ledger");
        }
        List<Endpoint> nodes = backupFile == null
                ? List.of()
                : StateFile.readState(backupFile).map().listEndpoints();
        credentials.convertFromVersion1();
        // The members are first, so that a shared host that covers one is refused before it is stored.
        members.forEach(
                member -> issueIfAbsent(credentials, member.name(), true, List.of(member.name()), member.host()));
        credentials.shareHosts(hostOption.hosts);
        nodes.stream()
                .collect(Collectors.groupingBy(Endpoint::host, Collectors.mapping(Endpoint::name, Collectors.toList())))
                .forEach((host, names) ->
                        issueIfAbsent(credentials, selectStorageName(credentials, host), false, names, host));
        Output output = Objects.requireNonNull(parent).output;
        List<Machine> machines = credentials.listMachines();
        Path machinesDirectory = credentials.getMachinesDirectory();
        List<String> droppedHosts = credentials.listVersion1Hosts().stream()
                .filter(host -> !isLocal
                        && machines.stream()
                                .noneMatch(machine -> machine.hosts().contains(host)))
                .toList();
        output.printResult(
                Map.of(
                        "machines_dir",
                        machinesDirectory.toString(),
                        "machine_count",
                        machines.size(),
                        "dropped_hosts",
                        droppedHosts),
                () -> isLocal
                        ? "Converted. Run `epochstore cluster start`."
                        : describeNextSteps(machinesDirectory, machines.size(), droppedHosts));
        return 0;
    }

    private static String describeNextSteps(Path machinesDirectory, int machineCount, List<String> droppedHosts) {
        String steps =
                "Converted; %s has %d machine(s). Run `epochstore credentials issue` for any other, and replace each machine's credentials by its directory."
                        .formatted(machinesDirectory, machineCount);
        return droppedHosts.isEmpty()
                ? steps
                : "%s%nNo certificate has the former hosts %s. If HTTPS clients use one, repeat this with --host for a name of all storage machines, or run `credentials issue` for one machine's."
                        .formatted(steps, droppedHosts);
    }

    /** Returns the name of the directory for the nodes at {@code host}, which a ledger member may be named after. */
    private static String selectStorageName(CredentialsDirectory credentials, String host) {
        boolean isMemberName = credentials
                .findMachine(host)
                .filter(machine -> machine.identity().isMember())
                .isPresent();
        return isMemberName ? host + "-storage" : host;
    }

    private static void issueIfAbsent(
            CredentialsDirectory credentials, String name, boolean isMember, List<String> processNames, String host) {
        if (credentials
                .findMachine(name)
                .filter(machine -> machine.identity().isMember() == isMember)
                .isEmpty()) {
            credentials.issueCertificate(
                    name, isMember, processNames, List.of(host), CredentialsDirectory.DEFAULT_VALIDITY);
        }
    }
}
