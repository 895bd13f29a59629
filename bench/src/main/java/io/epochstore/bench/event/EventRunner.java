package io.epochstore.bench.event;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.Fault;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.workload.Action;
import io.epochstore.bench.workload.Event;
import io.epochstore.bench.workload.Selector;
import io.epochstore.bench.workload.Workload;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a workload's events, each on its own thread, so that one that waits delays only those that depend on it. */
public final class EventRunner implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Workload workload;
    private final RunClock clock;
    private final MapTimeline maps;
    private final FaultLog faults;
    private final FaultInjector injector;
    private final @Nullable Operator operator;
    private final List<EventProgress> events;
    private final List<Thread> threads = new ArrayList<>();
    private final Object selectionLock = new Object();

    /** Creates a runner. With a null {@code operator}, another generator sends the operator events. */
    public EventRunner(
            Workload workload,
            RunClock clock,
            MapTimeline maps,
            FaultLog faults,
            FaultInjector injector,
            @Nullable Operator operator) {
        this.workload = workload;
        this.clock = clock;
        this.maps = maps;
        this.faults = faults;
        this.injector = injector;
        this.operator = operator;
        this.events = workload.events().stream().map(EventProgress::new).toList();
    }

    public void startEvents() {
        for (EventProgress progress : events) {
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("event-" + progress.event.index())
                    .start(() -> runEvent(progress)));
        }
    }

    /** Waits until all events have finished, or until {@code deadlineNanos}, and then stops the unfinished ones. */
    public void finishEvents(long deadlineNanos) throws InterruptedException {
        for (EventProgress progress : events) {
            if (!progress.completion.await(deadlineNanos - clock.readNanos(), TimeUnit.NANOSECONDS)) {
                break;
            }
        }
        close();
    }

    /** Returns the timeline. Called at the very end, so that a refused request has had time to show an effect. */
    public List<EventResult> listResults() {
        events.stream().filter(progress -> progress.event.isRefusalExpected()).forEach(this::checkNoEffect);
        return events.stream().map(EventProgress::createResult).toList();
    }

    @Override
    public void close() {
        threads.reversed().forEach(Thread::interrupt); // The end of an event must not start those that wait for it.
        try {
            for (Thread thread : threads) {
                thread.join(STOP_TIMEOUT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runEvent(EventProgress progress) {
        try {
            clock.sleepUntil(RunClock.toNanos(progress.event.atSeconds()));
            if (!progress.event.action().isFault() || !injector.hasFixedSchedule()) {
                waitForEarlierEvents(progress.event);
            }
            progress.startNanos = clock.readNanos();
            progress.outcome = "selecting processes";
            selectProcesses(progress);
            progress.outcome = "in progress";
            if (progress.event.action().isFault()) {
                progress.outcome = injectFault(progress.event, progress.names);
            } else if (operator != null) {
                progress.outcome = sendRequest(operator, progress);
            }
            progress.endNanos = clock.readNanos();
            progress.isExpected = true;
        } catch (InterruptedException | CancellationException e) {
            progress.setOutcome("unfinished at the settle timeout: " + progress.outcome);
        } catch (RuntimeException e) {
            progress.outcome = String.valueOf(e.getMessage());
        } finally {
            progress.acceptance.countDown();
            progress.completion.countDown();
        }
    }

    private void waitForEarlierEvents(Event event) throws InterruptedException {
        for (EventProgress earlier : events) {
            if (event.dependsOn(earlier.event)) {
                boolean isFaultDuringDrain = event.action().isFault() && earlier.event.action() == Action.DRAIN;
                (isFaultDuringDrain ? earlier.acceptance : earlier.completion).await();
            }
        }
    }

    private void selectProcesses(EventProgress progress) {
        Event event = progress.event;
        if (event.selector() == Selector.LABEL && !injector.hasFixedSchedule()) {
            progress.names =
                    NodeSelection.selectByLabel(event, workload.events(), earlier -> events.get(earlier.index()).names);
            if (progress.names.isEmpty() && event.ledgerCount() == 0) {
                throw new BenchException("label '%s' has no process", event.selectedLabel());
            }
        } else if (event.selector() == Selector.LEDGER_LEADER) {
            // This may wait for an election, so it must not hold the lock.
            progress.names = injector.selectProcesses(event, listBusyProcesses());
        } else {
            synchronized (selectionLock) {
                progress.names = injector.selectProcesses(event, listBusyProcesses());
            }
        }
    }

    private Set<String> listBusyProcesses() {
        Set<String> names = new HashSet<>();
        events.stream().filter(progress -> !progress.isFinished()).forEach(progress -> names.addAll(progress.names));
        names.addAll(faults.listAffectedProcesses(_ -> true));
        return names;
    }

    /** Returns the outcome. */
    private String injectFault(Event event, List<String> names) throws InterruptedException {
        switch (event.action()) {
            case PAUSE -> holdFault(event, names, Set.of(), () -> injector.pauseProcesses(names));
            case PARTITION -> {
                FaultInjector.Cut cut = injector.selectCut(event, names);
                holdFault(event, cut.processNames(), cut.instanceIndexes(), () -> injector.partitionNetwork(cut));
                return "cut off %s with %d client instances"
                        .formatted(cut.processNames(), cut.instanceIndexes().size());
            }
            default -> {
                // One fault for each process, since a later event may restart only some of them.
                names.forEach(name -> faults.startFault(event.action(), List.of(name), Set.of(), clock.readNanos()));
                names.forEach(injector::killProcess);
                if (event.action() == Action.WIPE) {
                    names.forEach(injector::wipeProcess);
                } else if (event.action() == Action.RESTART) {
                    injector.startProcesses(names);
                    faults.endFaults(
                            fault -> fault.stopsProcess() && names.containsAll(fault.processNames()),
                            clock.readNanos());
                }
            }
        }
        return "done";
    }

    private void holdFault(Event event, List<String> names, Set<Integer> instanceIndexes, Supplier<Runnable> injection)
            throws InterruptedException {
        Fault fault = faults.startFault(event.action(), names, instanceIndexes, clock.readNanos());
        try {
            Runnable removal = injection.get();
            try {
                TimeUnit.NANOSECONDS.sleep(RunClock.toNanos(event.durationSeconds()));
            } finally {
                removal.run();
            }
        } finally {
            faults.endFaults(fault::equals, clock.readNanos());
        }
    }

    private String sendRequest(Operator activeOperator, EventProgress progress) {
        Action action = progress.event.action();
        if (progress.event.isRefusalExpected()) {
            return "refused: " + activeOperator.requireRefusal(action, progress.names, chooseMemberForRefusal());
        }
        LossDeclarer declarer = new LossDeclarer(activeOperator, clock, faults, progress);
        long operationId = activeOperator.submitUntilAccepted(action, progress.names, error -> {
            progress.outcome = "not accepted: %s %s".formatted(error.getCode(), error.getMessage());
            declarer.observeBlockers(error.listBlockers());
        });
        progress.acceptedNanos = clock.readNanos();
        progress.acceptance.countDown();
        activeOperator.waitUntilDone(operationId, operation -> {
            progress.outcome = AdminJson.createDocument(operation).toString();
            declarer.observeBlockers(operation.blockers());
        });
        return "done";
    }

    /** Returns a running member on the smaller side of any partition, where a request must be refused in every case. */
    private String chooseMemberForRefusal() {
        Set<String> silentNames = faults.listAffectedProcesses(fault -> fault.action() != Action.PARTITION);
        Set<String> cutNames = faults.listAffectedProcesses(fault -> fault.action() == Action.PARTITION);
        return injector.listLedgerNames().stream()
                .filter(name -> !silentNames.contains(name) && !FaultSchedule.isPlaceholder(name))
                .collect(Collectors.groupingBy(cutNames::contains))
                .values()
                .stream()
                .min(Comparator.comparingInt(List::size))
                .orElseThrow(() -> new BenchException("no ledger member is running"))
                .getFirst();
    }

    /** Requires each node to keep its state from the refusal until an accepted request may have changed it. */
    private void checkNoEffect(EventProgress refused) {
        Long startNanos = refused.startNanos;
        if (startNanos == null || !refused.isExpected) {
            return;
        }
        for (String name : refused.names) {
            long endNanos = findNextAcceptedRequest(name, startNanos);
            Set<Optional<NodeState>> states = new HashSet<>();
            for (long nanos : maps.listChanges(List.of(), startNanos, Math.max(startNanos, endNanos))) {
                states.add(
                        Optional.ofNullable(maps.getMapAt(nanos).findNode(name)).map(NodeInfo::state));
            }
            if (states.size() > 1) {
                refused.isExpected = false;
                refused.outcome = "refused, but the state of %s changed afterwards".formatted(name);
            }
        }
    }

    /** Returns the start of the first other request for the node that had not visibly ended by {@code nanos}. */
    private long findNextAcceptedRequest(String name, long nanos) {
        long firstNanos = Long.MAX_VALUE;
        for (EventProgress other : events) {
            Long startNanos = other.startNanos;
            Long endNanos = other.endNanos;
            if (!other.event.action().isFault()
                    && !other.event.isRefusalExpected()
                    && other.names.contains(name)
                    && startNanos != null
                    && (endNanos == null || endNanos + RunClock.NANOS_PER_SECOND / 2 > nanos)) {
                firstNanos = Math.min(firstNanos, startNanos);
            }
        }
        return firstNanos;
    }
}
