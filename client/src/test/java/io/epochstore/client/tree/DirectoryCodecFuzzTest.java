package io.epochstore.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Fuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryCodecFuzzTest {
    @Test
    void mutatedDirectoryIsRefusedOrHasOnlyPlainNames() {
        Fuzzer.fuzzInput(DirectoryCodec.encodeDirectory(DirectoryCodecTest.ENTRIES), 20_000, input -> {
            List<TreeEntry> entries;
            try {
                entries = DirectoryCodecTest.decodeDirectory(input);
            } catch (InvalidTreeException expected) {
                return;
            }
            assertThat(entries)
                    .extracting(TreeEntry::name)
                    .doesNotHaveDuplicates()
                    .doesNotContain("", ".", "..")
                    .noneMatch(name -> name.contains("/") || name.contains("\0"));
            assertThat(DirectoryCodecTest.decodeDirectory(DirectoryCodec.encodeDirectory(entries)))
                    .containsExactlyInAnyOrderElementsOf(entries);
        });
    }
}
