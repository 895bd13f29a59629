package io.epochstore.bench.command;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.event.FaultSchedule;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.run.MapObserver;
import io.epochstore.bench.workload.Workload;
import io.epochstore.common.Json;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code epochstore bench schedule}: prints the faults of a distributed run, for an outside tool to inject. */
@Command(
        name = "schedule",
        sortOptions = false,
        description = "Print the faults to inject into an existing cluster during `bench generate`.")
public final class ScheduleCommand extends SupervisedCommand {
    @Mixin
    private RemoteOptions remote = new RemoteOptions();

    @Option(names = "--json", description = "Print the schedule as a JSON array.")
    private boolean isJson;

    @Override
    protected int runCommand(Supervisor supervisor) throws IOException {
        Workload workload = remote.parseWorkload();
        ClusterAccess access = remote.connectCluster(supervisor);
        try (AdminClient admin = access.admin();
                MapObserver observer = new MapObserver(access)) {
            List<FaultSchedule.Entry> faults =
                    remote.createSchedule(workload, observer.getMap(), admin).listFaults();
            supervisor.printOutput(
                    isJson
                            ? Json.MAPPER.writeValueAsString(faults)
                            : faults.stream().map(ScheduleCommand::formatEntry).collect(Collectors.joining("\n")));
        }
        return 0;
    }

    private static String formatEntry(FaultSchedule.Entry entry) {
        Stream<String> names = Stream.concat(
                entry.processes().stream(), entry.generators().stream().map(index -> "generator@" + index));
        return String.format(
                Locale.ROOT,
                "%8.3f %-9s %7.3f %s",
                entry.atS(),
                entry.action().getKey(),
                entry.durationS(),
                names.collect(Collectors.joining(" ")));
    }
}
