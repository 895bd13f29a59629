package io.epochstore.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which ahead-of-time cache {@code bin/epochstore} selects, with a stub JDK and a private {@code /proc/cpuinfo}. */
class CacheSelectionTest {
    private static final String CACHE_OPTION = "-XX:AOTCache=";
    private static final String CODE_MESSAGE = "AOT code entries";

    @TempDir
    Path directory;

    @BeforeEach
    void installAndTrain() throws IOException {
        Commands.runProcess(Commands.createProgram(
                        "cp", "-r", Commands.CHECKOUT.resolve("bin"), Commands.CHECKOUT.resolve("conf"), directory))
                .assertSuccess();
        writeFile("lib/epochstore-cli.jar", "");
        writeFile(
                "cpuinfo",
                "processor\t: 0\nmodel\t\t: 85\ncpu MHz\t\t: 2000\nflags\t\t: avx2 avx512f\nCPU part\t: 0xd0c\n\n");
        writeFile("jdk/release", "JAVA_VERSION=\"25\"\nFULL_VERSION=\"25+36\"\n");
        writeFile("jdk/lib/server/libjvm.so", "first");
        Path java = writeFile("jdk/bin/java", """
                #!/bin/sh
                for argument; do case $argument in -XX:AOTCache=*) touch "${argument#*=}" ;; esac; done
                echo "$@"
                """);
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        runCommand("train");
    }

    @ParameterizedTest
    @CsvSource({"jdk/release, +36, +37", "jdk/lib/server/libjvm.so, first, second"})
    void ignoresTheCacheOfAnotherJdk(String fileName, String oldText, String newText) throws IOException {
        replaceText(fileName, oldText, newText);

        assertThat(runCommand("server")).doesNotContain(".aot");
    }

    @Test
    void usesTheCacheOfAnotherCpuModel() throws IOException {
        String firstArguments = runCommand("server");
        replaceText("cpuinfo", "85", "106");
        replaceText("cpuinfo", "avx512f", "sse");

        assertThat(runCommand("server")).contains(CACHE_OPTION).isEqualTo(firstArguments);
    }

    /** Machine code in a cache may use instructions that another CPU model lacks. */
    @ParameterizedTest
    @ValueSource(strings = {"client", "server"})
    void realCacheHasNoMachineCode(String kind) {
        String options = "@" + Commands.CHECKOUT.resolve("conf/" + kind + "-jvm.options");

        assertThat(createRealCache(options)).doesNotContain(CODE_MESSAGE);
        assertThat(createRealCache(options, "-XX:+AOTAdapterCaching")).contains(CODE_MESSAGE);
    }

    /** Returns the JVM's log of the code that it has saved. */
    private String createRealCache(String... options) {
        ProcessBuilder builder = Commands.createProgram(Path.of(System.getProperty("java.home"), "bin", "java"));
        builder.command().addAll(List.of(options));
        builder.command().addAll(List.of("-Xlog:aot+codecache+exit", "-XX:AOTCacheOutput=real.aot", "-version"));
        return Commands.runProcess(builder.directory(directory.toFile()))
                .assertSuccess()
                .stdout();
    }

    private String runCommand(String command) {
        ProcessBuilder builder = Commands.createProgram(
                        "unshare",
                        "--mount",
                        "sh",
                        "-c",
                        "mount --bind cpuinfo /proc/cpuinfo && exec bin/epochstore " + command)
                .directory(directory.toFile());
        builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
        builder.environment().put("XDG_CACHE_HOME", directory.toString());
        return Commands.runProcess(builder).assertSuccess().stdout();
    }

    private void replaceText(String fileName, String oldText, String newText) throws IOException {
        writeFile(fileName, Files.readString(directory.resolve(fileName)).replace(oldText, newText));
    }

    /** Every file has the same modification time, as in a reproducible image. */
    private Path writeFile(String fileName, String text) throws IOException {
        Path file = directory.resolve(fileName);
        Files.createDirectories(file.getParent());
        return Files.setLastModifiedTime(Files.writeString(file, text), FileTime.fromMillis(0));
    }
}
