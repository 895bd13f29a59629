package io.epochstore.cli.server;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Table;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;

/** Shows and changes the ledger's membership. */
@Command(name = "members", description = "List the ledger's members, or change them in one joint step.")
final class MembersCommand implements Runnable {
    private static final String PATH = "/v1/ledger/members";

    @Mixin
    final Connection connection = new Connection();

    @ParentCommand
    @Nullable
    LedgerCommand parent;

    @Option(
            names = "--add",
            paramLabel = "NAME=HOST:PORT",
            description = "A running member with an empty directory, to make a voter.")
    List<MemberAddress> addedMembers = new ArrayList<>();

    @Option(names = "--remove", paramLabel = "NAME", description = "A member to remove.")
    List<String> removedNames = new ArrayList<>();

    @Override
    public void run() {
        JsonNode document = addedMembers.isEmpty() && removedNames.isEmpty()
                ? connection.getDocument(PATH)
                : connection.callAdmin(client -> client.changeMembers(
                        addedMembers.stream().map(MemberAddress::toString).toList(), removedNames));
        Objects.requireNonNull(parent).output.printResult(document, () -> {
            Table table = new Table("NAME", "ROLE", "APPLIED", "ADMIN URL");
            for (JsonNode member : document.path("members")) {
                table.addRow(
                        member.path("name"),
                        member.path("role"),
                        member.path("applied_index"),
                        member.path("admin_url"));
            }
            return table.formatRows();
        });
    }
}
