package io.epochstore.launcher;

import java.time.Duration;
import java.util.Collection;

final class ReadinessProbe {
    ReadinessProbe(LocalCluster cluster, ProcessControl processes) {}

    void waitUntilListening(Collection<String> names, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    void waitUntilReady(Collection<String> names, Duration timeout) {
        throw new UnsupportedOperationException();
    }
}
