package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
class MemberRestartTest {
    @TempDir
    Path directory;

    @Test
    void restoresServiceWhenAllRestartAndOneNeverReturns() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-1");
            long epoch = ledger.getEpoch(1);
            ledger.stopMembers(1, 2, 3);

            ledger.startMembers(2);
            assertThat(ledger.sendRequest(2, "GET", "/v1/cluster", "")
                            .json()
                            .get("epoch")
                            .isNull())
                    .isTrue();
            ledger.startMembers(3);
            ledger.waitUntilReady(2, 3);
            assertThat(ledger.getEpoch(2)).isEqualTo(epoch);
        }
    }

    /** A power loss leaves some sectors of an append unwritten, within the segment's preallocated zeros. */
    @Test
    void restartsAfterTornAppendsOnAllMembersButRefusesOtherDamage() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.setScrubRate(1, 1000);
            long epoch = ledger.getEpoch(1);
            ledger.stopMembers(1, 2, 3);
            byte[] record = new byte[2 + 4096 + Integer.BYTES];
            Arrays.fill(record, (byte) 1);
            record[0] = (byte) 0x80; // The length 4096.
            record[1] = 0x20;

            Path segment = findOpenSegment(ledger, 3);
            byte[] intactBytes = Files.readAllBytes(segment);
            Files.write(segment, record, StandardOpenOption.APPEND);
            assertThatThrownBy(() -> ledger.startMembers(3)).hasMessageContaining("cannot load the Raft log");
            Files.write(segment, intactBytes);

            for (int member = 1; member <= 3; member++) {
                byte[] tornBytes = Arrays.copyOf(record, 1 << 16);
                // The record's start, middle or end is missing.
                Arrays.fill(tornBytes, (member - 1) * 1600, (member - 1) * 1600 + 1024, (byte) 0);
                Files.write(findOpenSegment(ledger, member), tornBytes, StandardOpenOption.APPEND);
            }
            ledger.startMembers(1, 2, 3);
            ledger.waitUntilReady(1, 2, 3);
            assertThat(ledger.getEpoch(1)).isEqualTo(epoch);
        }
    }

    /** Members 1 and 2 commit an epoch. Member 2 forgets it, and with member 3 has a majority that lacks it. */
    @Test
    void keepsAnOldDiskFromVotingAwayAnEpochThatANodeHolds() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            StubNode node = ledger.startNode("node-1");
            ledger.getEpoch(2);
            ledger.stopMembers(2);
            ledger.saveDisk(2);
            ledger.startMembers(2);
            ledger.waitUntilReady(2);
            ledger.stopMembers(3);
            ledger.setScrubRate(1, 1);
            long epoch = ledger.getEpoch(1);
            waitUntil(() -> assertThat(node.getMap().epoch()).isEqualTo(epoch));
            ledger.stopMembers(1, 2);
            ledger.restoreDisk(2);

            ledger.startMembers(2, 3);
            for (int member : new int[] {2, 3}) {
                ledger.waitForObstacle(member, "a storage node holds epoch=" + epoch);
                assertThat(ledger.sendRequest(member, "GET", "/v1/cluster", "")
                                .json()
                                .get("epoch")
                                .isNull())
                        .isTrue();
            }

            ledger.startMembers(1);
            ledger.waitUntilReady(1, 2, 3);
            assertThat(ledger.getEpoch(2)).isEqualTo(epoch);
        }
    }

    /** The leader's match index for the follower is ahead of the follower's log. */
    @Test
    void catchesUpAnOldDiskUnderTheSameLeader() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            int leader = ledger.findLeader(1);
            int follower = leader % 3 + 1;
            ledger.stopMembers(follower);
            ledger.saveDisk(follower);
            ledger.startMembers(follower);
            ledger.setScrubRate(follower, 1);
            ledger.stopMembers(follower);
            ledger.restoreDisk(follower);

            ledger.startMembers(follower);
            waitUntil(() -> {
                JsonNode epoch = ledger.sendRequest(follower, "GET", "/v1/cluster", "")
                        .json()
                        .get("epoch");
                if (!epoch.isNull() && epoch.asLong() < 2) {
                    throw new IllegalStateException("the member reported the older epoch " + epoch);
                }
                assertThat(epoch.isNull()).isFalse();
            });
        }
    }

    @Test
    void swapsInAnEmptyDiskAndThenTheReplacedOne() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.setScrubRate(1, 1);
            ledger.stopMembers(3);
            ledger.saveDisk(3);
            ledger.wipeMember(3);
            ledger.startMembers(3);
            ledger.waitUntilReady(3);
            waitUntil(() -> assertThat(listRaftIds(ledger)).hasSize(3).doesNotContain("ledger-3@founder"));

            ledger.stopMembers(3);
            ledger.restoreDisk(3);
            ledger.startMembers(3);
            ledger.waitUntilReady(3);
            waitUntil(() -> assertThat(listRaftIds(ledger)).hasSize(3).contains("ledger-3@founder"));

            ledger.stopMembers(2);
            ledger.setScrubRate(3, 2);
            assertThat(ledger.getEpoch(3)).isEqualTo(3);
        }
    }

    @Test
    void catchesUpAlthoughTheSnapshotOfTheLeaderIsDamaged() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.stopMembers(3);
            ledger.wipeMember(3);
            ledger.advanceEpochs(1, 600);
            for (int member : new int[] {1, 2}) {
                while (TestLedger.listSnapshots(ledger.getDirectory(member)).isEmpty()) {
                    ledger.advanceEpochs(1, 50);
                }
                ledger.getEpoch(member);
                for (Path snapshot : TestLedger.listSnapshots(ledger.getDirectory(member))) {
                    byte[] bytes = Files.readAllBytes(snapshot);
                    bytes[bytes.length / 2] ^= 1;
                    Files.write(snapshot, bytes);
                }
            }

            ledger.startMembers(3);

            waitUntil(() -> ledger.sendRequest(3, "GET", "/readyz", "").requireStatus(200));
        }
    }

    @Test
    void startsNoLedgerFromEmptyDirectories() throws IOException {
        try (TestLedger ledger = new TestLedger(directory)) {
            ledger.startMembers(1, 2, 3);
            ledger.waitForObstacle(1, "ledger-3@", "voters=[]");
            ledger.sendRequest(1, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}")
                    .requireStatus(503);
        }
    }

    @Test
    void refusesADirectoryThatIsNotItsOwn() throws IOException {
        try (TestLedger ledger = new TestLedger(directory);
                TestLedger otherLedger = new TestLedger(directory)) {
            LedgerConfig config = ledger.getConfig(1);
            assertThatThrownBy(() -> LedgerProcess.formatDirectory(config, 12, Settings.DEFAULTS))
                    .hasMessageContaining("power of two");
            LedgerProcess.formatDirectory(config, 8, Settings.DEFAULTS);
            assertThatThrownBy(() -> LedgerProcess.formatDirectory(config, 8, Settings.DEFAULTS))
                    .hasMessageContaining("already belongs");
            assertThatThrownBy(() -> otherLedger.startMembers(1)).hasMessageContaining("clusterId=" + ledger.clusterId);
            ledger.startMembers(1);
            assertThatThrownBy(() -> LedgerProcess.start(config)).hasMessageContaining("in use");
            ledger.stopMembers(1);

            Files.move(ledger.getDirectory(1), ledger.getDirectory(2));
            assertThatThrownBy(() -> ledger.startMembers(2)).hasMessageContaining("belongs to the member ledger-1");
            Path identityFile = ledger.getDirectory(2).resolve("identity");
            byte[] identity = Files.readAllBytes(identityFile);
            identity[20] ^= 1;
            Files.write(identityFile, identity);
            assertThatThrownBy(() -> ledger.startMembers(2)).hasMessageContaining("checksum");
            identity[7] = 99;
            Files.write(identityFile, identity);
            assertThatThrownBy(() -> ledger.startMembers(2)).hasMessageContaining("formatVersion=99");
            Files.delete(identityFile);
            assertThatThrownBy(() -> ledger.startMembers(2)).hasMessageContaining("is not empty");
        }
    }

    private static List<String> listRaftIds(TestLedger ledger) {
        return ledger.awaitFresh(1, "/v1/ledger/members").findValuesAsString("raft_id");
    }

    private static Path findOpenSegment(TestLedger ledger, int member) throws IOException {
        try (Stream<Path> files = Files.walk(ledger.getDirectory(member))) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_inprogress_"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
