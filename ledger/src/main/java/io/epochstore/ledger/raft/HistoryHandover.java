package io.epochstore.ledger.raft;

import io.epochstore.core.message.Majority;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.HistoryArchive;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Delays the removal of members until others have their history, which the Raft log does not replicate. */
final class HistoryHandover {
    /** The removal would lose history. */
    static final class IncompleteException extends IOException {
        IncompleteException(String message) {
            super(message);
        }
    }

    /** The longest time without a copied chunk. It is below the timeout of a forwarded request, so a refusal reaches its caller. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private HistoryHandover() {}

    /**
     * Waits until a majority of {@code next}, or all of them that are voters and answer, have every chunk of the responding
     * voters.
     */
    static void awaitCopies(
            MemberClient client, List<Voter> current, List<Voter> next, Consumer<String> progressListener)
            throws IncompleteException {
        long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        Set<Long> chunkNumbers = new HashSet<>();
        Map<Voter, Integer> lowestMissingCounts = new HashMap<>();
        while (true) {
            Map<Voter, Set<Long>> answers = new LinkedHashMap<>();
            for (Voter voter : current) {
                try {
                    answers.put(voter, Set.copyOf(HistoryArchive.fetchChunkNumbers(client, voter.address())));
                } catch (IOException _) {
                    // A dead member must be replaceable.
                }
            }
            answers.values().forEach(chunkNumbers::addAll);
            List<Voter> remaining = next.stream().filter(answers::containsKey).toList();
            List<Voter> holders = remaining.stream()
                    .filter(voter -> chunkNumbers.equals(answers.get(voter)))
                    .toList();
            if (Majority.isMajority(current, answers::containsKey)
                    && !holders.isEmpty()
                    && (holders.equals(remaining) || Majority.isMajority(next, holders::contains))) {
                return;
            }
            for (Voter voter : remaining) {
                int missingCount = chunkNumbers.size()
                        - answers.getOrDefault(voter, Set.of()).size();
                if (missingCount < lowestMissingCounts.computeIfAbsent(voter, _ -> missingCount)) {
                    lowestMissingCounts.put(voter, missingCount);
                    deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
                }
            }
            progressListener.accept("copying the history, of which the remaining members lack %d files"
                    .formatted(lowestMissingCounts.values().stream()
                            .mapToInt(Integer::intValue)
                            .sum()));
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IncompleteException(
                        "no member was removed, since only %s of the remaining ones have copied the whole history, and the others have stalled; check their logs, and repeat the request"
                                .formatted(holders.stream().map(Voter::name).toList()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
