package io.epochstore.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.store.format.Checkpoint;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.tools.ToolProvider;

/**
 * Builds a release of the next version from patched sources. It adds a field to messages and stored records, the setting
 * {@link #SETTING_KEY}, and a command that records in the history which nodes' profiles have the field set.
 * Its reason is the type of the first history entry that has it.
 */
final class NextRelease {
    static final ProcessVersion VERSION =
            new ProcessVersion("next", ProcessVersion.CURRENT.maxVersion(), ProcessVersion.CURRENT.maxVersion() + 1);
    static final String SETTING_KEY = "next_setting";

    /** A change of settings with this reason submits the new command instead. It is also its history entry's type. */
    static final String COMMAND_NAME = "next_command";

    private static final String SINCE = "@io.epochstore.core.codec.Since(%d) ".formatted(VERSION.maxVersion());
    private static final List<Class<? extends Record>> EXTENDED_RECORDS = List.of(
            BlobRequest.Put.class,
            Response.Content.class,
            LedgerRequest.Heartbeat.class,
            MemberRequest.CallRatis.class,
            MemberStatus.class,
            NodeProfile.class,
            HistoryEntry.class,
            Checkpoint.class);

    private final Map<Path, String> sourcesByFile = new TreeMap<>();

    private NextRelease() {}

    /** Compiles the changed classes into {@code outputDirectory}, and returns the release's class path. */
    static String buildRelease(Path outputDirectory) throws IOException {
        var release = new NextRelease();
        release.replaceFirst(
                "io.epochstore.core.version.ProcessVersion",
                "CURRENT =[^;]+",
                "CURRENT = new ProcessVersion(\"%s\", %d, %d)"
                        .formatted(VERSION.release(), VERSION.minVersion(), VERSION.maxVersion()));
        for (Class<? extends Record> type : EXTENDED_RECORDS) {
            release.addField(type);
        }
        release.replaceFirst(
                "io.epochstore.core.settings.Setting",
                "enum Setting \\{",
                "$0" + SINCE + "NEXT_SETTING(Unit.COUNT, \"1\", \"Has no effect.\"),");
        release.addCommand();
        release.compileSources(Files.createDirectories(outputDirectory));
        return outputDirectory + File.pathSeparator + System.getProperty("java.class.path");
    }

    /** The former constructor remains for the classes that are not compiled again, and sets the field. */
    private void addField(Class<? extends Record> type) throws IOException {
        List<String> parameters = new ArrayList<>();
        List<String> arguments = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            parameters.add(component.getGenericType().getTypeName().replace('$', '.') + " " + component.getName());
            arguments.add(component.getName());
        }
        replaceFirst(
                type.getNestHost().getName(),
                "(?s)(record %s\\(.*?)(\\)\\s*(implements[^{]+)?\\{)".formatted(type.getSimpleName()),
                "$1, %s boolean hasNextField $2 public %s(%s) { this(%s, true); }"
                        .formatted(
                                SINCE,
                                type.getSimpleName(),
                                String.join(", ", parameters),
                                String.join(", ", arguments)));
    }

    private void addCommand() throws IOException {
        replaceFirst(
                "io.epochstore.ledger.state.Command",
                "interface Command \\{",
                "$0 @Tag(255) " + SINCE + "record NextCommand() implements Command {}");
        replaceFirst(
                "io.epochstore.ledger.state.StateMachine", "switch \\(command\\) \\{", """
            $0 case Command.NextCommand _ -> draft.commitDecision(0, "%s", state.map().nodes().stream()
                    .filter(node -> node.profile().hasNextField()).map(node -> node.id()).toList(),
                    state.recentHistory().stream().filter(entry -> entry.hasNextField()).findFirst().get().type());
            """.formatted(COMMAND_NAME));
        replaceFirst(
                "io.epochstore.ledger.coordinator.AdminService",
                "new Command\\.ChangeSettings",
                "reason.equals(\"%s\") ? new Command.NextCommand() : $0".formatted(COMMAND_NAME));
    }

    private void replaceFirst(String className, String pattern, String replacement) throws IOException {
        String module = className.split("\\.", -1)[2];
        Path file = Commands.CHECKOUT.resolve(module, "src/main/java", className.replace('.', '/') + ".java");
        String source = sourcesByFile.getOrDefault(file, Files.readString(file));
        assertThat(source).as("the source of %s", className).containsPattern(pattern);
        sourcesByFile.put(file, source.replaceFirst(pattern, replacement));
    }

    private void compileSources(Path outputDirectory) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString()));
        for (Map.Entry<Path, String> source : sourcesByFile.entrySet()) {
            Path file = outputDirectory.resolve(source.getKey().getFileName());
            arguments.add(Files.writeString(file, source.getValue()).toString());
        }
        var messages = new ByteArrayOutputStream();
        int exitCode =
                ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments.toArray(String[]::new));
        assertThat(exitCode)
                .as("the exit code of javac: %s", messages.toString(StandardCharsets.UTF_8))
                .isZero();
    }
}
