package io.epochstore.acceptance.cli;

import static io.epochstore.acceptance.fixture.LocalTrees.describeTree;
import static io.epochstore.acceptance.fixture.LocalTrees.writeRandomFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.CommandResult;
import io.epochstore.acceptance.fixture.LocalTrees;
import io.epochstore.client.tree.PathNotFoundException;
import io.epochstore.client.tree.RestoreOptions;
import io.epochstore.client.tree.RestoreResult;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.client.tree.TreePath;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The options of {@code get --tree}, and {@code tree ls} and {@code tree diff}. */
class WorkspaceTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private Path workDirectory;
    private Path source;
    private Path output;
    private Path cache;
    private TreeClient trees;

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1));
    }

    @BeforeEach
    void createWorkDirectory() throws IOException {
        workDirectory = Files.createTempDirectory(FIXTURE.getScratchDirectory(), "work");
        source = Files.createDirectory(workDirectory.resolve("source"));
        output = workDirectory.resolve("output");
        cache = workDirectory.resolve("cache");
        trees = new TreeClient(FIXTURE.getClient());
    }

    @Test
    void deletionMakesTheOutputEqualAndFollowsNoLink() throws IOException {
        runScript("""
                mkdir -p source/was-file source/was-link source/kept outside output/old/deep output/was-directory output/kept
                cd source && echo new | tee edited same was-directory was-file/child was-link/child && echo keep >../outside/child
                cd ../output && echo old | tee edited was-file was-directory/child old/deep/file "kept/$(printf 'a\\377\\nb')"
                echo new >same && ln -s ../outside was-link && ln -s ../outside link && ln -s ../../outside old/link""");
        Digest digest = putSource();
        Map<String, String> oldOutput = describeTree(output);

        String dryRun =
                runGet(digest, "--delete", "--dry-run", "--cache", cache).stdout();
        assertThat(describeTree(output)).isEqualTo(oldOutput);
        assertThat(cache).doesNotExist();
        String update = runGet(digest, "--delete").stdout();

        assertThat(dryRun).isEqualTo("""
                delete was-directory/
                delete link
                delete old/
                replace edited
                delete kept/a\uFFFD\\u000ab
                add was-directory
                replace was-file/
                add was-file/child
                replace was-link/
                add was-link/child
                """);
        assertThat(update.lines())
                .isEqualTo(
                        dryRun.lines().filter(line -> !line.startsWith("add")).toList());
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
        assertThat(workDirectory.resolve("outside/child")).hasContent("keep");
    }

    @Test
    void pathsLimitTheRestoreAndTheDeletion() throws IOException {
        runScript("""
                mkdir -p source/shots/a source/shots/b output/shots/a output/shots/other
                cd source && echo new | tee shots/a/frame shots/b/frame notes unselected
                cd ../output && echo old | tee shots/a/stale shots/other/frame unselected unrelated""");

        JsonNode result = runGet(
                        putSource(), "--path=./shots/a/", "--path=shots/a/frame", "--path=notes", "--delete", "--json")
                .parseJson();

        assertThat(describeTree(output))
                .containsOnlyKeys(
                        "",
                        "notes",
                        "shots",
                        "shots/a",
                        "shots/a/frame",
                        "shots/other",
                        "shots/other/frame",
                        "unselected",
                        "unrelated");
        assertThat(output.resolve("unselected")).hasContent("old");
        assertThat(result.path("file_count").asInt()).isEqualTo(2);
        assertThat(result.path("downloaded_bytes").asInt()).isEqualTo(8);
        assertThat(result.path("changes")).hasToString("[{\"action\":\"delete\",\"path\":\"shots/a/stale\"}]");
    }

    @ParameterizedTest
    @CsvSource({"absent, does not exist", "directory/file/child, is a file", "link/file, is a link to directory"})
    void absentPathWritesNothing(String path, String expectedCause) {
        runScript("cd source && mkdir directory && touch directory/file && ln -s directory link");
        RestoreOptions options = RestoreOptions.DEFAULTS.withPaths(List.of(TreePath.parse(path)));
        Digest digest = putSource();

        assertThatThrownBy(() -> trees.getTree(digest, output, options))
                .isInstanceOf(PathNotFoundException.class)
                .hasMessageContainingAll(path, expectedCause);
        assertThat(output).doesNotExist();
    }

    @Test
    void keepsAFileOfTheTreeThatHasATemporaryName() throws IOException {
        runScript("cd source && echo text | tee .epochstore-0123456789abcdef.part scene");
        Digest digest = putSource();
        trees.getTree(digest, output);
        runScript("echo partial >output/.epochstore-fedcba9876543210.part");

        trees.getTree(digest, output, RestoreOptions.DEFAULTS.withPaths(List.of(TreePath.parse("scene"))));
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
        trees.getTree(digest, output);
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
    }

    @Test
    void wrongOptionsAreRefused() {
        Digest digest = putSource();

        FIXTURE.runCli("get", digest, "-o", output, "--delete").assertFailure(2, "need --tree");
        FIXTURE.runCli("get", "--tree", digest, "-o", output, "--path", "").assertFailure(2, "--path is empty");
        FIXTURE.runCli("get", "--tree", digest, "-o", output, "--path", "/").assertFailure(2, "--path is empty");
        FIXTURE.runCli("get", "--tree", digest, "-o", output, "--cache", output.resolve("cache"))
                .assertFailure(2, "must not contain each other");
        assertThat(output).doesNotExist();
    }

    @Test
    void writeOfOneJobReachesNeitherTheCacheNorAnotherJob() throws IOException {
        writeRandomFile(source.resolve("edited"), 100_000);
        writeRandomFile(source.resolve("directory/large"), 2_000_000);
        runScript("cd source && touch empty && cp directory/large tool && chmod +x tool");
        Digest digest = putSource();
        Path secondOutput = workDirectory.resolve("second");
        Path concurrentOutput = workDirectory.resolve("concurrent");

        RestoreResult first = restoreWithCache(digest, output, 10 << 20);
        restoreWithCache(digest, concurrentOutput, 10 << 20);
        runScript("chmod u+w output/edited && printf overwritten | dd of=output/edited conv=notrunc");
        RestoreResult second = restoreWithCache(digest, secondOutput, 10 << 20);

        assertThat(describeTree(concurrentOutput)).isEqualTo(describeTree(source));
        assertThat(describeTree(secondOutput)).isEqualTo(describeTree(source));
        assertThat(first.downloadedFileCount()).isEqualTo(2);
        assertThat(second.downloadedFileCount()).isZero();
        assertThat(second.tree().totals().doneBytes()).isEqualTo(4_100_000);
    }

    @Test
    void downloadsADamagedBlobOfTheCacheAgain() throws IOException {
        writeRandomFile(source.resolve("file"), 100_000);
        Digest digest = putSource();
        restoreWithCache(digest, workDirectory.resolve("first"), 10 << 20);
        runScript("f=$(find cache -size 100000c) && chmod u+w $f && printf overwritten | dd of=$f conv=notrunc");

        RestoreResult result = restoreWithCache(digest, output, 10 << 20);

        assertThat(describeTree(output)).isEqualTo(describeTree(source));
        assertThat(result.downloadedFileCount()).isEqualTo(1);
    }

    @Test
    void restoreGoesOnWithoutACacheThatCannotBeOpened() throws IOException {
        runScript("echo text >source/file && mkdir -p cache/epochstore-blobs/lock");

        restoreWithCache(putSource(), output, 1 << 20);

        assertThat(describeTree(output)).isEqualTo(describeTree(source));
    }

    @Test
    void cacheEvictsTheLeastRecentlyUsedBlobs() throws IOException {
        int maxBytes = 1 << 20;
        Digest[] digests = new Digest[3];
        for (int index = 0; index < digests.length; index++) {
            writeRandomFile(source.resolve("file"), 400_000);
            digests[index] = putSource();
        }
        runScript("mkdir -p cache/epochstore-blobs/00 && cd cache/epochstore-blobs/00 && touch unrelated "
                + "0".repeat(64) + "-900000.part");

        List<Long> downloadCounts = Stream.of(0, 1, 0, 2, 0, 1)
                .map(index -> restoreWithCache(digests[index], output, maxBytes).downloadedFileCount())
                .toList();
        writeRandomFile(source.resolve("file"), maxBytes + 1);
        LocalTrees.writeFrames(source, 200);
        restoreWithCache(putSource(), output, maxBytes);

        assertThat(downloadCounts).containsExactly(1L, 1L, 0L, 1L, 0L, 1L);
        assertThat(describeTree(output)).isEqualTo(describeTree(source));
        try (Stream<Path> files = Files.walk(cache)) {
            assertThat(files.filter(Files::isRegularFile)
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .isBetween(1L, (long) maxBytes);
        }
        assertThat(cache.resolve("epochstore-blobs/00"))
                .isDirectoryContaining("glob:**/unrelated")
                .isDirectoryNotContaining("glob:**.part");
    }

    @Test
    void listingShowsEveryKindOfEntry() {
        runScript(
                "cd source && mkdir -p a/empty && printf text >a/tool && chmod +x a/tool && ln -s a \"$(printf 'b\\nc')\"");
        Digest digest = putSource();
        Digest toolDigest = Digest.compute(new byte[] {'t', 'e', 'x', 't'});

        assertThat(FIXTURE.runCli("tree", "ls", "-r", digest)
                        .assertSuccess()
                        .stdout()
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).matches("dir +- \\p{XDigit}{64} a/"),
                        line -> assertThat(line).matches("dir +- " + Digest.EMPTY_BLOB + " a/empty/"),
                        line -> assertThat(line).matches("exec +4 " + toolDigest + " a/tool"),
                        line -> assertThat(line).matches("link +- - +b\\\\u000ac -> a"));
        JsonNode entries = FIXTURE.runCli("tree", "ls", digest + "/a/", "--json")
                .assertSuccess()
                .parseJson()
                .path("entries");
        assertThat(entries.findValuesAsString("name")).containsExactly("empty", "tool");
        assertThat(entries.path(1).path("executable").asBoolean()).isTrue();
        FIXTURE.runCli("tree", "ls", digest + "/absent").assertFailure(1, "no path 'absent'");
    }

    @Test
    void diffNamesEveryChange() {
        runScript("""
                cd source && mkdir -p same shot/old to-file && ln -s a link
                echo old | tee same/file shot/frame shot/old/frame to-file/child to-directory mode""");
        Digest oldDigest = putSource();
        runScript("""
                cd source && rm -r shot/old to-file to-directory link && mkdir to-directory && ln -s b link && chmod +x mode
                echo new | tee shot/frame to-file to-directory/child""");
        Digest newDigest = putSource();

        assertThat(FIXTURE.runCli("tree", "diff", oldDigest, newDigest)
                        .assertSuccess()
                        .stdout())
                .isEqualTo("""
                        replace link
                        replace mode
                        replace shot/frame
                        delete shot/old/
                        delete shot/old/frame
                        delete to-directory
                        add to-directory/
                        add to-directory/child
                        delete to-file/
                        add to-file
                        delete to-file/child
                        """);
        assertThat(FIXTURE.runCli("tree", "diff", oldDigest + "/same", newDigest + "/same", "--json")
                        .assertSuccess()
                        .parseJson())
                .hasToString("{\"changes\":[]}");
    }

    private Digest putSource() {
        return trees.putTree(source).digest();
    }

    private CommandResult runGet(Digest digest, Object... options) {
        return FIXTURE.runCli(Stream.concat(Stream.of("get", "--tree", digest, "-o", output), Stream.of(options))
                        .toArray())
                .assertSuccess();
    }

    private RestoreResult restoreWithCache(Digest digest, Path directory, long maxBytes) {
        return trees.getTree(
                digest, directory, RestoreOptions.DEFAULTS.withCache(new RestoreOptions.Cache(cache, maxBytes)));
    }

    private void runScript(String script) {
        LocalTrees.runScript(workDirectory, script);
    }
}
