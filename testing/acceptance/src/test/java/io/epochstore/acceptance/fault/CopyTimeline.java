package io.epochstore.acceptance.fault;

import static io.epochstore.acceptance.fixture.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterObserver;
import io.epochstore.acceptance.fixture.CopyAudit;
import io.epochstore.acceptance.fixture.SavedBlob;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Repeated audits of a fixed list of blobs. Each audit asserts that no copy was released while it was needed. */
final class CopyTimeline {
    private static final Duration AUDIT_INTERVAL = Duration.ofMillis(400);

    private final ClusterObserver observer;
    private final List<SavedBlob> blobs;
    private final List<Audit> audits = new ArrayList<>();

    /** The holders of every blob at {@code nanos}, and the map that was known before they were asked. */
    record Audit(long nanos, ClusterMap map, Map<SavedBlob, Set<String>> holdersByBlob) {
        Set<String> getHolders(SavedBlob blob) {
            return Objects.requireNonNull(holdersByBlob.get(blob));
        }

        List<SavedBlob> listBlobsBelowTwoCopies() {
            return holdersByBlob.keySet().stream()
                    .filter(blob -> getHolders(blob).size() < 2)
                    .toList();
        }

        long countCopies(String nodeName, Collection<SavedBlob> countedBlobs) {
            return countedBlobs.stream()
                    .filter(blob -> getHolders(blob).contains(nodeName))
                    .count();
        }
    }

    CopyTimeline(ClusterObserver observer, List<SavedBlob> blobs) {
        this.observer = observer;
        this.blobs = blobs;
    }

    /** Audits until {@code condition} holds, and returns all audits so far. No node may stop in the meantime. */
    List<Audit> auditUntil(String description, Predicate<Audit> condition) {
        Polling.waitUntil(description, TIMEOUT.multipliedBy(2), () -> {
            if (condition.test(runAudit())) {
                return true;
            }
            Polling.sleep(AUDIT_INTERVAL);
            return false;
        });
        return List.copyOf(audits);
    }

    private Audit runAudit() {
        ClusterMap map = observer.getLatestMap();
        Map<SavedBlob, Set<String>> holdersByBlob = CopyAudit.findHolders(observer, map, blobs);
        if (!audits.isEmpty()) {
            Audit previous = audits.getLast();
            // Most holder sets are unchanged, and sharing them bounds the timeline's memory.
            holdersByBlob.replaceAll(
                    (blob, holders) -> holders.equals(previous.getHolders(blob)) ? previous.getHolders(blob) : holders);
            holdersByBlob.forEach((blob, holders) -> {
                if (!holders.containsAll(previous.getHolders(blob))) {
                    assertThat(holders)
                            .as("the holders of %s, which were %s", blob, previous.getHolders(blob))
                            .hasSizeGreaterThanOrEqualTo(ReplicaSet.SIZE);
                }
            });
        }
        audits.add(new Audit(System.nanoTime(), map, holdersByBlob));
        return audits.getLast();
    }
}
