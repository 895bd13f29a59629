package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** Shows and changes the ledger's membership. */
@Command(name = "members", description = "List the ledger's members, or change them in one joint step.")
public final class MembersCommand implements Runnable {
    @Mixin
    final Connection connection = new Connection();

    @ParentCommand
    Output.@Nullable Provider parent;

    @Option(
            names = "--add",
            paramLabel = "NAME=HOST:PORT",
            description = "A running member with an empty directory, to make a voter.")
    List<MemberAddress> addedMembers = new ArrayList<>();

    @Option(names = "--remove", paramLabel = "NAME", description = "A member to remove.")
    List<String> removedNames = new ArrayList<>();

    @Override
    public void run() {
        AdminResponse<LedgerStatus> response = addedMembers.isEmpty() && removedNames.isEmpty()
                ? connection.sendRequest(AdminRoute.MEMBERS)
                : changeMembers();
        Objects.requireNonNull(parent).getOutput().printResponse(response, ledger -> {
            Table table = new Table("NAME", "ROLE", "APPLIED", "ADMIN URL");
            for (LedgerStatus.Member member : ledger.members()) {
                table.addRow(member.name(), member.roleName(), member.appliedIndex(), member.adminUrl());
            }
            return table.formatRows();
        });
    }

    /** Fails over to the added members too, since a removed member exits, and those may be the only ones that know the result. */
    private AdminResponse<LedgerStatus> changeMembers() {
        Connection.Target target = connection.resolveTarget();
        boolean usesTls =
                target.adminUrls().stream().anyMatch(url -> url.getScheme().equals("https"));
        List<URI> adminUrls = Stream.concat(
                        target.adminUrls().stream(),
                        addedMembers.stream().map(member -> URI.create(member.formatAdminUrl(usesTls))))
                .distinct()
                .toList();
        try (AdminClient client = target.createAdminClient(adminUrls)) {
            return client.changeMembers(
                    addedMembers.stream().map(MemberAddress::toString).toList(), removedNames, Output::printProgress);
        }
    }
}
