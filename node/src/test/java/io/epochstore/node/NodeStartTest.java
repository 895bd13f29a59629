package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.HighWaterMark;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Holdings;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.testkit.disk.SimulatedDisk;
import io.epochstore.testkit.disk.SimulatedDisk.RecordPart;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node does between its start and its first epoch (P1), and beside a second process of its name. */
class NodeStartTest extends NodeTestBase {
    /** Just under the 2.5 s that a process waits after its registration. */
    private static final Duration MOST_OF_THE_WAIT = Duration.ofMillis(2400);

    @Test
    void givesOnlyItsBlobsUntilItsPredecessorsLeaseHasExpired() throws IOException {
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        Digest absentDigest = Digest.compute(new byte[1]);
        rebootNode(0);
        scheduler.runFor(MOST_OF_THE_WAIT);
        long epoch = ledger.getEpoch();

        assertThat(epoch).isGreaterThan(firstEpoch);
        assertThat(nodes.getFirst().getReportedEpoch()).isZero();
        assertThat(ledger.lastHeartbeats.get(0).incarnation()).isLessThan(epoch);
        assertFailure(call(0, new Request.Ping()), ErrorCode.STARTING);
        assertFailure(call(0, new ReadInline(epoch, absentDigest)), ErrorCode.UNAVAILABLE);
        assertFailure(call(0, new Put(epoch, DIGEST, CONTENT)), ErrorCode.UNAVAILABLE);
        assertFailure(call(0, new SyncRequest.PullLogs(epoch, 1, List.of())), ErrorCode.UNAVAILABLE);
        assertThat(call(0, new CheckDigests(epoch, List.of(DIGEST, absentDigest), false)))
                .isEqualTo(new Holdings(0, List.of(Holding.HELD, Holding.UNKNOWN), false));
        assertThat(call(0, new ReadInline(epoch, DIGEST))).isInstanceOf(Content.class);

        scheduler.runFor(Duration.ofMillis(200));
        assertThat(call(0, new ReadInline(epoch, absentDigest))).isEqualTo(new Absent(epoch, false));
        assertThat(((Response.Inventory) call(0, new Request.GetInventory())).hasEpochLease())
                .isTrue();
    }

    @Test
    void skipsTheWaitAfterAnOrdinaryRestart() throws IOException {
        for (int index = 0; index < 2; index++) {
            restartNode(0);
            scheduler.runFor(Duration.ofMillis(500));
            assertThat(nodes.getFirst().getReportedEpoch()).isEqualTo(ledger.getEpoch());
        }
    }

    @Test
    void waitsAgainAfterARestartDuringTheWait() throws IOException {
        rebootNode(0);
        scheduler.runFor(Duration.ofSeconds(1));
        restartNode(0);
        scheduler.runFor(MOST_OF_THE_WAIT);
        assertThat(nodes.getFirst().getReportedEpoch()).isZero();
    }

    @Test
    void waitsIfAnotherProcessHasRegisteredSinceItsLastStart() throws IOException {
        stopNode(0);
        startSecondProcess();
        scheduler.runFor(Duration.ofMillis(500));
        restartNode(0);
        scheduler.runFor(MOST_OF_THE_WAIT);
        assertThat(nodes.getFirst().getReportedEpoch()).isZero();
    }

    /** The scripted ledger accepts every registration, as a real one does that can ping neither process. */
    @Test
    void oneOfTwoProcessesWithOneNameStops() throws IOException {
        StorageNode secondNode = startSecondProcess();
        scheduler.runFor(Duration.ofMinutes(1));
        long finalEpoch = ledger.getEpoch();
        scheduler.runFor(Duration.ofMinutes(1));

        assertThat(ledger.getEpoch()).isEqualTo(finalEpoch);
        assertThat(exitMessages).singleElement().asString().contains("another process", "name=node-0");
        assertThat(List.of(nodes.getFirst(), secondNode)).anyMatch(node -> node.getReportedEpoch() == finalEpoch);
    }

    @Test
    void registersItsVersionAndThePartitionsWhoseRecordsItLacks() throws IOException {
        call(0, new Put(firstEpoch, DIGEST, CONTENT));
        scheduler.runFor(Duration.ofSeconds(5));
        stopNode(0);
        assertThat(disks.getFirst().corruptBlob(DIGEST, CONTENT, RecordPart.HEADER))
                .isTrue();
        restartNode(0);
        waitUntil(() -> ledger.getEpoch() > firstEpoch);

        assertThat(ledger.registrations.getLast().version()).isEqualTo(ProcessVersion.CURRENT);
        assertThat(ledger.registrations.getLast().lostPartitions())
                .contains(ledger.getMap().getPartition(DIGEST));
    }

    @Test
    void storesAndReturnsTheLedgersMarkBeforeRegistration() throws IOException {
        scheduler.runFor(Duration.ofSeconds(2));
        ScriptedLedger.MEMBERS.forEach(network::isolate);
        rebootNode(0);
        call(0, new Request.RaiseMark(new HighWaterMark(4, 3, 70)));
        call(0, new Request.RaiseMark(new HighWaterMark(5, 2, 90)));
        rebootNode(0);

        assertThat(call(0, new Request.RaiseMark(HighWaterMark.NONE)))
                .usingRecursiveComparison()
                .ignoringFields("startId")
                .isEqualTo(new Response.Mark(stores.getFirst().getStoreId(), new HighWaterMark(5, 3, 70), firstEpoch));
    }

    @Test
    void markNamesTheIncarnationThatHasExitedAndThePendingRegistration() throws IOException {
        scheduler.runFor(Duration.ofSeconds(2));
        long incarnation = ledger.getMap().getNode(0).incarnation();
        ScriptedLedger.MEMBERS.forEach(network::isolate);
        restartNode(0);

        var answer = (Response.Mark) call(0, new Request.RaiseMark(HighWaterMark.NONE));
        ScriptedLedger.MEMBERS.forEach(network::reconnect);
        waitUntil(() -> nodes.getFirst().getReportedEpoch() > firstEpoch);

        assertThat(answer.incarnation()).isZero();
        assertThat(answer.exclusiveIncarnation()).isEqualTo(incarnation);
        assertThat(answer.startId()).isEqualTo(ledger.registrations.getLast().startId());
    }

    @Test
    void stopsWhenTheClusterCommitsAVersionThatItLacks() {
        int nextVersion = ProcessVersion.CURRENT.maxVersion() + 1;
        ledger.publishDelta(new MapDelta(firstEpoch + 1, List.of(), List.of(), List.of(), null, null, nextVersion));
        waitUntil(() -> !exitMessages.isEmpty());
        assertThat(exitMessages.getFirst()).contains("version " + nextVersion, ProcessVersion.CURRENT.toString());
    }

    private void rebootNode(int nodeId) throws IOException {
        stopNode(nodeId);
        disks.get(nodeId).losePower();
        restartNode(nodeId);
    }

    /** Starts node 0 at another address, on a copy of its directory. */
    private StorageNode startSecondProcess() throws IOException {
        var disk = new SimulatedDisk(scheduler.splitRandom());
        disk.restoreSnapshot(disks.getFirst().takeSnapshot());
        return startProcess(new Endpoint("node-0", "other-host", 0), disk).node();
    }
}
