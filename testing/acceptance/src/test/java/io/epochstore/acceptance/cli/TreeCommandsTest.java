package io.epochstore.acceptance.cli;

import static io.epochstore.acceptance.fixture.LocalTrees.describeTree;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.acceptance.fixture.LocalTrees;
import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.tree.InvalidTreeException;
import io.epochstore.client.tree.TransferProgress;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.DirectoryNode;
import io.epochstore.reapi.proto.FileNode;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.SymlinkNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Trees and sets of files, through the command line, the Java client and the Python example, on one cluster with TLS. */
class TreeCommandsTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private Path workDirectory;
    private Path source;
    private Path output;
    private TreeClient trees;

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createC1Options()
                .setNodeCount(3)
                .setLedgerCount(1)
                .setTlsEnabled(true));
    }

    @BeforeEach
    void createWorkDirectory() throws IOException {
        workDirectory = Files.createTempDirectory(FIXTURE.getScratchDirectory(), "work");
        source = Files.createDirectory(workDirectory.resolve("source"));
        output = workDirectory.resolve("output");
        trees = new TreeClient(FIXTURE.getClient());
    }

    @Test
    void restoresEveryKindOfEntryUnderTheSameDigest() throws IOException {
        for (int index = 0; index < 300; index++) {
            writeRandomFile("shots/%d/größe %d\n.exr".formatted(index % 7, index), index * 300);
        }
        writeRandomFile("large", 3_000_000);
        runScript("""
                mkdir -p empty/nested && echo true >tool && chmod +x tool && cp tool shots/same-content
                ln -s shots/ trailing-slash && ln -s /absent dangling && ln -s .. shots/cycle""");

        String line = FIXTURE.runCli("put", "--tree", source).assertSuccess().stdout();
        String digest = line.substring(0, 64);
        FIXTURE.runCli("get", "--tree", digest, "-o", output).assertSuccess();

        assertThat(line).isEqualTo(digest + "  " + source + "\n");
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
        JsonNode repeat = FIXTURE.runCli("put", "--tree", output, "--json")
                .assertSuccess()
                .parseJson();
        assertThat(repeat.path("digest").asString()).isEqualTo(digest);
        assertThat(repeat.path("file_count").asInt()).isEqualTo(303);
        assertThat(repeat.path("size").asLong()).isEqualTo(FIXTURE.getClient().getSize(Digest.parse(digest)));
    }

    @Test
    void documentedExampleHasItsDigest() {
        runScript("printf hi >a");

        assertThat(Commands.CHECKOUT.resolve("docs/trees.md"))
                .content(UTF_8)
                .contains("with the digest `" + trees.putTree(source).digest() + "`");
    }

    @Test
    void repeatedRestoreReplacesOnlyWhatIsWrong() throws IOException {
        for (String name : List.of("correct", "changed", "deleted", "mode")) {
            writeRandomFile("shot/" + name, 100_000);
        }
        Digest digest = trees.putTree(source).digest();
        trees.getTree(digest, output);
        Object correctFileKey = Files.getAttribute(output.resolve("shot/correct"), "fileKey");
        runScript("""
                cd ../output/shot && cp correct changed && chmod 600 changed && rm deleted && chmod +x mode
                echo partial >.epochstore-0123456789abcdef.part && echo notes >unrelated""");
        List<TransferProgress> reports = new ArrayList<>();

        trees.withProgressListener(reports::add).getTree(digest, output);

        assertThat(reports.getLast()).isEqualTo(new TransferProgress(4, 400_000, 4, 400_000, 1));
        assertThat(Files.getAttribute(output.resolve("shot/correct"), "fileKey"))
                .isEqualTo(correctFileKey);
        assertThat(Files.getPosixFilePermissions(output.resolve("shot/changed")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Files.delete(output.resolve("shot/unrelated"));
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
    }

    @Test
    void resumesAfterAFailureAndLeavesNoPartialFile() throws IOException {
        byte[] lateContent = workDirectory.toString().getBytes(UTF_8);
        Digest digest = putDirectory(Directory.newBuilder()
                .addFiles(createFile("early", putText("early")))
                .addFiles(createFile("empty", SizedDigests.createMessage(SizedDigests.EMPTY_DIGEST, 0)))
                .addFiles(createFile(
                        "late", SizedDigests.createMessage(Digest.compute(lateContent), lateContent.length))));

        assertThatThrownBy(() -> trees.getTree(digest, output))
                .isInstanceOf(BlobNotFoundException.class)
                .hasMessageEndingWith("output/late");
        assertThat(describeTree(output)).containsOnlyKeys("", "early", "empty");

        FIXTURE.getClient().put(lateContent);
        assertThat(trees.getTree(digest, output).totals().skippedFileCount()).isEqualTo(2);
        assertThat(output.resolve("late")).hasBinaryContent(lateContent);
    }

    @Test
    void restoreWritesThroughNoExistingLink() throws IOException {
        runScript("""
                mkdir directory ../outside ../output && echo new | tee directory/file file dangling hard same-content
                chmod +x same-content && ln -s file link
                cd ../outside && echo old | tee file hard && echo new >same-content
                cd ../output && ln -s ../outside directory && ln -s ../outside link && ln -s ../outside/file file
                ln -s ../outside/absent dangling && ln ../outside/hard ../outside/same-content .""");
        Map<String, String> expectedOutside = describeTree(workDirectory.resolve("outside"));

        trees.getTree(trees.putTree(source).digest(), output);

        assertThat(describeTree(workDirectory.resolve("outside"))).isEqualTo(expectedOutside);
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mkdir z/file && echo old >z/file/child | z/file | replaces no directory
            mkdir z/link                           | z/link | replaces no directory
            chmod 555 z                            | z      | not writable
            """)
    void conflictInTheOutputChangesNothing(String script, String expectedPath, String expectedCause)
            throws IOException {
        runScript("mkdir z && echo new | tee a z/file && ln -s file z/link && mkdir -p ../output/z");
        runScript("cd ../output && echo old >a && " + script);
        Map<String, String> expectedOutput = describeTree(output);
        ProcessBuilder command =
                FIXTURE.createCli("get", "--tree", trees.putTree(source).digest(), "-o", output);
        if (System.getProperty("user.name").equals("root")) {
            command.command().addAll(0, List.of("setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"));
        }

        CommandResult result = Commands.runProcess(command);

        assertThat(describeTree(output)).isEqualTo(expectedOutput);
        result.assertFailure(1, output.resolve(expectedPath) + ": ", expectedCause);
    }

    @ParameterizedTest
    @CsvSource({
        "absent, 1, no blob has digest",
        "wrong-size, 1, does not have the size=3",
        "long-path, 20, exceeds the limit of 4095 bytes",
        "no-space, 1, bytes are free"
    })
    void treeThatCannotBeRestoredLeavesTheOldVersion(String defect, int depth, String expectedCause)
            throws IOException {
        runScript("mkdir ../output && echo old >../output/a");
        Map<String, String> expectedOutput = describeTree(output);
        SizedDigest absentBlob =
                SizedDigests.createMessage(Digest.compute(output.toString().getBytes(UTF_8)), 1);
        SizedDigest blob = switch (defect) {
            case "absent" -> absentBlob;
            case "wrong-size" -> putText("text").toBuilder().setSizeBytes(3).build();
            case "no-space" -> absentBlob.toBuilder().setSizeBytes(64L << 30).build();
            default -> putText("text");
        };
        Directory.Builder directory = Directory.newBuilder();
        for (int index = 0; index < (defect.equals("no-space") ? 20_000 : 1); index++) {
            directory.addFiles(createFile("file-" + index, blob));
        }
        for (int level = 0; level < depth; level++) {
            directory = Directory.newBuilder().addDirectories(createDirectory("z".repeat(250), putMessage(directory)));
        }
        Digest digest = putDirectory(directory.addFiles(createFile("a", putText("new"))));

        CommandResult result = FIXTURE.runCli("get", "--tree", digest, "-o", output);

        assertThat(describeTree(output)).isEqualTo(expectedOutput);
        result.assertFailure(1, expectedCause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"..", "../escaped", "link/escaped", "link"})
    void treeWithAnEscapingNameWritesNothing(String name) throws IOException {
        SizedDigest child = putMessage(Directory.newBuilder().addFiles(createFile("escaped", putText("text"))));
        Digest digest = putDirectory(Directory.newBuilder()
                .addDirectories(createDirectory(name, child))
                .addSymlinks(SymlinkNode.newBuilder().setName("link").setTarget("..")));

        assertThatThrownBy(() -> trees.getTree(digest, output)).isInstanceOf(InvalidTreeException.class);
        assertThat(describeTree(workDirectory)).containsOnlyKeys("", "source");
    }

    @ParameterizedTest
    @CsvSource({"10, 30, 1, 1000000 entries", "10, 30, 250, bytes of names", "1, 257, 1, 256 levels"})
    void treePastALimitWritesNothing(int width, int depth, int nameLength, String expectedLimit) {
        SizedDigest level = putMessage(Directory.newBuilder());
        for (int height = 0; height < depth; height++) {
            Directory.Builder parent = Directory.newBuilder();
            for (int index = 0; index < width; index++) {
                parent.addDirectories(createDirectory(String.valueOf(index).repeat(nameLength), level));
            }
            level = putMessage(parent);
        }

        FIXTURE.runCli("get", "--tree", level.getHash(), "-o", output).assertFailure(1, expectedLimit);
        assertThat(output).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void wrongSizeIsRefused(int size) throws IOException {
        SizedDigest wrongDigest = putText("text").toBuilder().setSizeBytes(size).build();
        Digest fileTree = putDirectory(Directory.newBuilder().addFiles(createFile("file", wrongDigest)));
        Digest directoryTree =
                putDirectory(Directory.newBuilder().addDirectories(createDirectory("directory", wrongDigest)));

        for (Digest digest : List.of(fileTree, directoryTree)) {
            assertThatThrownBy(() -> trees.getTree(digest, output))
                    .isInstanceOf(InvalidTreeException.class)
                    .hasMessageContaining("size=" + size);
        }
        assertThat(output).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            mkfifo pipe                                    | pipe, socket or device
            touch "$(printf 'a\\377')"                   | not valid UTF-8
            ln -s "$(printf 'a\\377')" link              | not valid UTF-8
            truncate -s 65G sparse                         | exceeds the limit
            mkdir -p "$(seq -s / 257)"                     | 256 levels
            """)
    void entryThatATreeCannotHoldStoresNothing(String script, String expectedCause) throws IOException {
        Digest digest = Digest.compute(Files.readAllBytes(writeRandomFile("file", 100)));
        runScript(script);

        FIXTURE.runCli("put", "--tree", source).assertFailure(1, expectedCause);
        assertThat(FIXTURE.getClient().findMissing(List.of(digest)).missing()).containsExactly(digest);
    }

    @Test
    void wrongArgumentsNameTheirCause() {
        String fileDigest = putText("not a tree").getHash();

        CommandResult result = FIXTURE.runCli("get", "--tree", fileDigest, "-o", output, "--json");

        assertThat(result.assertFailure(1, "not a valid directory")
                        .parseJson()
                        .path("code")
                        .asString())
                .isEqualTo("INVALID_TREE");
        FIXTURE.runCli("get", "--tree", fileDigest).assertFailure(2, "needs -o DIR");
        FIXTURE.runCli("put", "--tree", "cluster/cluster.json").assertFailure(1, "not a directory");
    }

    @Test
    void getTakesManyDigests() throws IOException {
        String first = putText("first ").getHash();
        String second = putText("second").getHash();
        Path list = Files.writeString(workDirectory.resolve("list"), "%s  a\n%s  b\n%<s  c\n".formatted(first, second));

        assertThat(FIXTURE.runCli("get", first, second).assertSuccess().stdout())
                .isEqualTo("first second");
        Commands.runProcess(FIXTURE.createCli("get", "-", "-o", output).redirectInput(list.toFile()))
                .assertSuccess();

        assertThat(output.resolve(first)).hasContent("first ");
        assertThat(output.resolve(second)).hasContent("second");
        assertThat(FIXTURE.runCli("get", first, second, "-o", output)
                        .assertSuccess()
                        .stderr())
                .contains("2 were correct already");
    }

    private Path writeRandomFile(String name, int size) throws IOException {
        return LocalTrees.writeRandomFile(source.resolve(name), size);
    }

    private void runScript(String script) {
        LocalTrees.runScript(source, script);
    }

    private static FileNode createFile(String name, SizedDigest digest) {
        return FileNode.newBuilder().setName(name).setDigest(digest).build();
    }

    private static DirectoryNode createDirectory(String name, SizedDigest digest) {
        return DirectoryNode.newBuilder().setName(name).setDigest(digest).build();
    }

    private static Digest putDirectory(Directory.Builder directory) {
        return SizedDigests.parseDigest(putMessage(directory));
    }

    private static SizedDigest putMessage(Directory.Builder directory) {
        return putContent(directory.build().toByteArray());
    }

    private static SizedDigest putText(String text) {
        return putContent(text.getBytes(UTF_8));
    }

    private static SizedDigest putContent(byte[] content) {
        return SizedDigests.createMessage(FIXTURE.getClient().put(content).digest(), content.length);
    }
}
