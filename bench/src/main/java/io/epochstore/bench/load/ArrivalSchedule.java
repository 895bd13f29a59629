package io.epochstore.bench.load;

import io.epochstore.bench.RunClock;
import io.epochstore.bench.workload.Phase;
import io.epochstore.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** The intended start times of one client instance: evenly spaced, and interleaved with those of the other instances. */
final class ArrivalSchedule {
    private final List<Phase> phases = new ArrayList<>();
    private final double rateScale;
    private final Share share;
    private int phaseIndex;
    private long phaseStartNanos;
    private long phaseEndNanos;
    private long sequence;
    private long nextNanos;

    ArrivalSchedule(Workload workload, double rateScale, Share share) {
        this.rateScale = rateScale;
        this.share = share;
        phases.add(workload.phases().getFirst()); // The warm-up, which ends at time 0.
        phases.addAll(workload.phases());
        phaseStartNanos = -RunClock.toNanos(workload.warmupSeconds());
        sequence = share.index();
        findNextArrival();
    }

    boolean hasNext() {
        return phaseIndex < phases.size();
    }

    long getNextNanos() {
        return nextNanos;
    }

    Phase getPhase() {
        return phases.get(phaseIndex);
    }

    void advance() {
        sequence += share.count();
        findNextArrival();
    }

    private void findNextArrival() {
        while (hasNext()) {
            double rate = getPhase().opsPerSecond() * rateScale;
            nextNanos = rate > 0 ? phaseStartNanos + RunClock.toNanos(Math.min(sequence / rate, 1e9)) : phaseEndNanos;
            if (nextNanos < phaseEndNanos) {
                return;
            }
            phaseIndex++;
            sequence = share.index();
            phaseStartNanos = phaseEndNanos;
            phaseEndNanos += hasNext() ? RunClock.toNanos(getPhase().durationSeconds()) : 0;
        }
    }
}
