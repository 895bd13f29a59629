package io.epochstore.bench.event;

import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.workload.Action;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Declares the killed nodes of one {@code retire} event lost if only a missing cover blocks it, as the runbook does. */
final class LossDeclarer {
    /** A cover can also be missing briefly, while running nodes register and sync. */
    private static final long DECLARATION_DELAY_NANOS = 5 * RunClock.NANOS_PER_SECOND;

    private final Operator operator;
    private final RunClock clock;
    private final FaultLog faults;
    private final EventProgress progress;
    private @Nullable Long blockedSinceNanos;

    LossDeclarer(Operator operator, RunClock clock, FaultLog faults, EventProgress progress) {
        this.operator = operator;
        this.clock = clock;
        this.faults = faults;
        this.progress = progress;
    }

    /** Takes the blockers of each refusal of the event's request, and of each state of its operation. */
    void observeBlockers(List<OperationBlocker> blockers) {
        if (progress.event.action() != Action.RETIRE || !isBlockedOnlyByCover(blockers)) {
            blockedSinceNanos = null;
        } else if (blockedSinceNanos == null) {
            blockedSinceNanos = clock.readNanos();
        } else if (clock.readNanos() - blockedSinceNanos >= DECLARATION_DELAY_NANOS) {
            declareKilledNodes();
        }
    }

    private void declareKilledNodes() {
        Set<String> killedNames =
                faults.listAffectedProcesses(fault -> fault.action() == Action.KILL || fault.action() == Action.WIPE);
        List<String> names =
                progress.names.stream().filter(killedNames::contains).toList();
        if (!progress.declaredLostNames.containsAll(names) && operator.tryDeclareLoss(names)) {
            progress.declaredLostNames = names;
        }
    }

    private static boolean isBlockedOnlyByCover(List<OperationBlocker> blockers) {
        return !blockers.isEmpty()
                && blockers.stream().allMatch(blocker -> blocker.code().equals("NO_COVER"));
    }
}
