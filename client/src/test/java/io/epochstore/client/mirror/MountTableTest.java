package io.epochstore.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
    @ParameterizedTest
    @CsvSource({
        "/backup disk, true",
        "/backup disk/films, true",
        "/backup disks, false",
        "/data/a, false",
        "/old, false"
    })
    void refusesOnlyAPathOnADiskThatIsNotMounted(String path, boolean isRefused, @TempDir Path directory)
            throws IOException {
        Path configuredTable = Files.writeString(directory.resolve("fstab"), """
                UUID=1 / ext4 defaults 0 1
                #UUID=2 /old ext4 defaults 0 2

                UUID=3\t/backup\\040disk/  xfs nofail 0 2
                UUID=4 /data/ ext4 defaults 0 2
                UUID=5 none swap sw 0 0
                """);
        Path presentTable = Files.writeString(directory.resolve("mounts"), "/dev/sdb /data ext4 rw 0 0\n");

        Throwable failure = catchThrowable(() -> MountTable.checkMounted(Path.of(path), configuredTable, presentTable));

        assertThat(failure != null).isEqualTo(isRefused);
    }
}
