package io.epochstore.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class ErrnoMessagesTest {
    /** Prints the exception for a write to a full device. */
    static final class FullDeviceWriter {
        public static void main(String[] arguments) {
            try (PortableFile file = new PortableFile(Path.of("/dev/full"), true)) {
                file.write(0, new byte[1]);
            } catch (IOException e) {
                System.out.println(e);
            }
        }

        private FullDeviceWriter() {}
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void recognizesFullDiskInGermanLocale(@TempDir Path localeDirectory) throws IOException, InterruptedException {
        String locale = "de_DE.UTF-8";
        Process compiler = new ProcessBuilder(
                        "localedef",
                        "-i",
                        "de_DE",
                        "-f",
                        "UTF-8",
                        localeDirectory.resolve(locale).toString())
                .start();
        assertThat(compiler.waitFor()).as("the exit code of localedef").isZero();
        var builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDeviceWriter.class.getName())
                .redirectErrorStream(true);
        builder.environment().putAll(Map.of("LOCPATH", localeDirectory.toString(), "LC_ALL", locale, "LANGUAGE", ""));

        String output = new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(output).contains("DiskFullException");
    }
}
