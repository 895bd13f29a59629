package io.epochstore.acceptance.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uses the mirror directory that release 0.4.0 wrote. Never write its archive again. */
class MirrorFormatTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void releasedDirectoryRestoresWholeAndTakesFurtherBackups() throws IOException {
        fixture.startCluster(ClusterFixture.createC1Options().setNodeCount(3).setLedgerCount(1));
        Path archive = fixture.getScratchDirectory().resolve("archive");
        DiskFormatArchive.extractArchive(4, archive);
        Path mirror = archive.resolve(DiskFormatArchive.MIRROR_DIRECTORY);
        List<String> digests = new ArrayList<>(Files.readAllLines(archive.resolve(DiskFormatArchive.MIRRORED_FILE)));

        fixture.runCli("mirror", mirror, "ns:default").assertSuccess();
        assertThat(listDigests("default")).isNotEmpty().isEqualTo(digests);

        digests.add(fixture.getClient().put(new byte[] {1, 2, 3}).digest().toString());
        fixture.runCli("mirror", "ns:default", mirror).assertSuccess();
        fixture.runCli("namespace", "create", "restored").assertSuccess();
        fixture.runCli("mirror", mirror, "ns:restored").assertSuccess();
        assertThat(listDigests("restored")).containsExactlyInAnyOrderElementsOf(digests);
    }

    private List<String> listDigests(String namespaceName) {
        return fixture.runCli("namespace", "blobs", namespaceName)
                .assertSuccess()
                .stdout()
                .lines()
                .map(line -> Digest.parse(line.substring(0, 64)).toString())
                .toList();
    }
}
