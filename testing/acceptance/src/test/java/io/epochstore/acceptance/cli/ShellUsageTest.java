package io.epochstore.acceptance.cli;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code bin/epochstore} with the paths, descriptors, signals and locales of a shell. Any failing line fails its test. */
class ShellUsageTest {
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private static final String PRELUDE = """
            expect_exit() { local code=0; "${@:2}" || code=$?; test $code = $1; }
            put_blob() { head -c $1 /dev/urandom >blob; digest=$(epochstore put blob | cut -c1-64); }
            send_signal() { kill -$1 $! || ! kill -0 $!; }
            # Stops the last background job once it has a temporary file with some content in the directory $1.
            pause_download() { until test -s $1/.epochstore-*.part; do kill -0 $! || break; done 2>/dev/null; send_signal STOP; }
            trap 'jobs -p | xargs -r kill -KILL || true' EXIT
            """;

    @BeforeAll
    static void startCluster() {
        FIXTURE.startCluster(ClusterFixture.createOptions().setNodeCount(3).setLedgerCount(1));
    }

    @Test
    void jvmWarningsAndThreadDumpsStayOutOfTheBlob() throws IOException {
        runScript("""
                put_blob 1M
                mkfifo pipe
                JAVA_TOOL_OPTIONS=-XX:+UseLargePages epochstore get $digest >pipe &
                { dd bs=1 count=1000; kill -QUIT $!; sleep 0.5; cat; } <pipe >copy
                wait $!
                cmp blob copy""");
    }

    @Test
    void putFailsForAClosedStdin() throws IOException {
        runScript("expect_exit 1 epochstore put - <&-");
    }

    @Test
    void emptyOrUndecodablePathIsRefused() throws IOException {
        runScript("""
                put_blob 10
                tree=$(epochstore put --tree . | cut -c1-64)
                expect_exit 2 epochstore put ''
                expect_exit 2 epochstore get --tree $tree -o ''
                expect_exit 2 epochstore get $digest -o $'caf\\xe9'
                mkdir $'caf\\xe9'
                cd $'caf\\xe9'
                expect_exit 2 epochstore get --tree $tree -o output""");
    }

    @Test
    void missingLocaleKeepsUtf8Names() throws IOException {
        runScript("""
                mkdir -p $'Jos\\xc3\\xa9/source'
                cd Jos*
                echo content >$'source/caf\\xc3\\xa9'
                tree=$(epochstore put --tree source | cut -c1-64)
                env -u LC_ALL LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 epochstore get --tree $tree -o output
                diff -r source output""");
    }

    @Test
    void trailingSlashNamesADirectory() throws IOException {
        runScript("put_blob 10; epochstore get $digest -o frames/; cmp blob frames/$digest");
    }

    @Test
    void targetOfADanglingLinkAppearsOnlyOnceVerified() throws IOException {
        runScript("""
                put_blob 10
                ln -s target link
                expect_exit 1 epochstore get $(printf %064d 1) -o link
                test ! -e target
                epochstore get $digest -o link
                cmp blob target""");
    }

    @Test
    void getAppendsToTheFileBehindADescriptor() throws IOException {
        runScript("""
                put_blob 10
                { echo first; epochstore get $digest -o /dev/stdout; echo last; } >archive
                epochstore get $digest -o /dev/fd/7 7>>archive
                expect_exit 1 epochstore get $digest -o /dev/fd/7 7<archive
                { echo first; cat blob; echo last; cat blob; } | cmp - archive""");
    }

    @Test
    void putPrintsNamesThatSha256sumReads() throws IOException {
        runScript("""
                for name in $'Icon\\r' $'a\\tb' $'a\\nb' 'a\\b' $'caf\\xe9 +%41' $'caf\\xe8'; do echo "$name" >"$name"; done
                test $(epochstore put . | sha256sum --check --strict | grep -ac ': OK$') = 6
                expect_exit 1 epochstore put --json .""");
    }

    @Test
    void putStreamsItsJsonAndRefusesAListThatExceedsTheHeap() throws IOException {
        runScript("""
                directory=$(printf '%0200d/' 1 2 3 4 5)
                mkdir -p $directory
                (cd $directory; seq 15000 | xargs touch)
                EPOCHSTORE_JAVA_OPTIONS=-Xmx64m epochstore put --json $directory >result
                test $(grep -c '"digest"' result) = 15000
                EPOCHSTORE_JAVA_OPTIONS=-Xmx24m expect_exit 1 epochstore put --json $directory >result
                grep TOO_LARGE result""");
    }

    @Test
    void treeKeepsTheSlashOfALinkNextToAReplacementCharacter() throws IOException {
        runScript("""
                name=$'caf\\xef\\xbf\\xbd'
                mkdir -p source/$name
                ln -s v1/ source/$name/latest
                ln -s $name/ source/link
                epochstore put --tree source | epochstore get --tree - -o output
                diff -r --no-dereference source output""");
    }

    @Test
    void interruptedGetDeletesItsTemporaryFile() throws IOException {
        runScript("""
                put_blob 128M
                mkdir output
                epochstore get $digest -o output/copy &
                pause_download output
                send_signal TERM
                send_signal CONT
                wait $! || true
                test -z "$(find output -name '*.part')"
                """);
    }

    @Test
    void getKeepsTheTemporaryFileOfAnotherGet() throws IOException {
        runScript("""
                put_blob 10
                small_digest=$digest
                put_blob 128M
                mkdir output
                epochstore get $digest -o output &
                pause_download output
                epochstore get $small_digest -o output
                test $(ls -A output | wc -l) = 2
                send_signal CONT
                wait $!
                cmp blob output/$digest""");
    }

    @Test
    void copiedClusterKeepsItsDataInTheCopy() throws IOException {
        runScript("""
                trap 'for name in original copy; do epochstore cluster stop --dir $name || true; done' EXIT
                epochstore cluster start --dir original --nodes 3 --ledger-nodes 1 --base-port 0 --partitions 16 --jvm-option=-XX:TieredStopAtLevel=1
                epochstore cluster stop --dir original
                cp -a original copy
                export EPOCHSTORE_DIR=copy
                epochstore cluster start
                echo saved-in-the-copy | epochstore put -
                grep -rq saved-in-the-copy copy
                expect_exit 1 grep -rq saved-in-the-copy original""");
    }

    @Test
    void fullOutputDiskIsALocalError() throws IOException {
        runScript("""
                put_blob 2M
                mkdir disk
                expect_exit 1 unshare -m sh -c "mount -t tmpfs -o size=1m tmpfs disk && epochstore get $digest -o disk/copy" 2>log
                grep 'cannot write file=' log""");
    }

    @Test
    void getRefusesJsonForEveryNameOfStdout() throws IOException {
        runScript("""
                put_blob 10
                expect_exit 2 epochstore get $digest -o /dev/stdout --json >copy
                python3 -m json.tool copy""");
    }

    @Test
    void printsErrorDocumentForJsonWithValue() throws IOException {
        runScript("""
                expect_exit 2 epochstore get not-a-digest -o copy --json=true >document
                python3 -m json.tool document""");
    }

    @Test
    void backupKeepsALinkAndRefusesAPipe() throws IOException {
        runScript("""
                echo old >target
                ln -s target link
                epochstore ledger backup link
                test -L link
                test $(stat -c %s target) -gt 100
                mkfifo pipe
                expect_exit 1 epochstore ledger backup pipe
                test -p pipe""");
    }

    private static void runScript(String script) throws IOException {
        ProcessBuilder shell = Commands.createProgram("bash", "-exo", "pipefail", "-c", PRELUDE + script)
                .directory(Files.createTempDirectory(FIXTURE.getScratchDirectory(), "shell")
                        .toFile());
        shell.environment().put("PATH", Commands.CHECKOUT.resolve("bin") + ":" + System.getenv("PATH"));
        shell.environment().put("EPOCHSTORE_DIR", FIXTURE.getClusterDirectory().toString());
        Commands.runProcess(shell).assertSuccess();
    }
}
