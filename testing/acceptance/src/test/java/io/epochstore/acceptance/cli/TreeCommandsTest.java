package io.epochstore.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.client.BlobNotFoundException;
import io.epochstore.client.tree.InvalidTreeException;
import io.epochstore.client.tree.TransferProgress;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import io.epochstore.launcher.ClusterManifest;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.DirectoryNode;
import io.epochstore.reapi.proto.FileNode;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.SymlinkNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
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
        FIXTURE.startCluster(
                ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1).setTlsEnabled(true));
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

    @Test
    void restoreKeepsADirectoryThatHasTheNameOfAFile() throws IOException {
        runScript("echo new >name && mkdir -p ../output/name && echo old >../output/name/file");
        Digest digest = trees.putTree(source).digest();

        assertThatThrownBy(() -> trees.getTree(digest, output))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("replaces no directory");
        assertThat(output.resolve("name/file")).hasContent("old");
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

    @Test
    void pythonExampleUploadsWhatIsMissing() throws IOException {
        ClusterManifest manifest = FIXTURE.getCluster().getManifest();
        Path savedFile = writeRandomFile("saved", 100);
        Path newFile = writeRandomFile("new", 3_000_000);
        Path identicalFile = Files.copy(newFile, source.resolve("identical"));
        FIXTURE.getClient().put(savedFile);
        ProcessBuilder example = Commands.createProgram(
                "python3",
                Commands.CHECKOUT.resolve("example/python/store_and_fetch.py"),
                manifest.nodes().getFirst().httpUrl() + "/",
                savedFile,
                newFile,
                identicalFile);
        example.environment().put("EPOCHSTORE_CA_FILE", manifest.caFile());
        example.environment().put("EPOCHSTORE_TOKEN", manifest.adminToken());

        assertThat(Commands.runProcess(example).assertSuccess().stdout())
                .contains(
                        "uploaded 1 of 2 blobs",
                        Digest.compute(Files.readAllBytes(newFile)) + "  " + newFile,
                        "  " + identicalFile);
    }

    private Path writeRandomFile(String name, int size) throws IOException {
        Path file = source.resolve(name);
        byte[] content = new byte[size];
        new Random(file.hashCode()).nextBytes(content);
        Files.createDirectories(file.getParent());
        return Files.write(file, content);
    }

    private void runScript(String script) {
        Commands.runProcess(Commands.createProgram("sh", "-ec", script).directory(source.toFile()))
                .assertSuccess();
    }

    /** Returns the kind, content and executable bit of each entry, by its relative path. */
    private static Map<String, String> describeTree(Path root) throws IOException {
        Map<String, String> descriptions = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                descriptions.put(root.relativize(path).toString(), describeEntry(path));
            }
        }
        return descriptions;
    }

    private static String describeEntry(Path path) throws IOException {
        if (Files.isSymbolicLink(path)) {
            return "link to " + Files.readSymbolicLink(path);
        }
        return Files.isDirectory(path, NOFOLLOW_LINKS)
                ? "directory"
                : "%s, isExecutable=%b".formatted(Digest.compute(Files.readAllBytes(path)), Files.isExecutable(path));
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
