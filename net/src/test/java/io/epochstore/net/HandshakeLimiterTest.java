package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.testkit.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
    private static final Duration SHORT_DELAY = Duration.ofMillis(10);

    private final Scheduler scheduler = new Scheduler(1);
    private final HandshakeLimiter limiter = new HandshakeLimiter(scheduler.createLoop());
    private final List<String> startedNames = new ArrayList<>();

    @BeforeEach
    void addConnections() {
        for (String name : List.of("a", "b", "c", "d", "e", "f", "g")) {
            limiter.addConnection(name, () -> startedNames.add(name));
        }
        scheduler.runFor(SHORT_DELAY);
    }

    @Test
    void givesAFreeSlotToTheNextConnectionThatIsStillOpen() {
        assertThat(startedNames).containsExactly("a", "b", "c", "d");

        limiter.removeConnection("e");
        limiter.removeConnection("a");
        limiter.removeConnection("a");
        scheduler.runFor(SHORT_DELAY);

        assertThat(startedNames).containsExactly("a", "b", "c", "d", "f");
    }

    @Test
    void freesTheSlotsOfPeersThatDoNotAnswer() {
        scheduler.runFor(Duration.ofNanos(HandshakeLimiter.SLOT_TIMEOUT_NANOS));

        assertThat(startedNames).hasSize(7);
    }
}
