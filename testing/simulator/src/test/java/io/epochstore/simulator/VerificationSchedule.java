package io.epochstore.simulator;

import io.epochstore.client.Evidence;
import io.epochstore.core.Digest;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.settings.Settings;
import io.epochstore.simulator.cluster.Cluster;
import io.epochstore.simulator.cluster.ClusterShape;
import io.epochstore.simulator.cluster.Environment;
import io.epochstore.simulator.cluster.Invariant;
import io.epochstore.simulator.cluster.StorageMachine;
import io.epochstore.simulator.driver.Client;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Damage that must be found in spite of {@code verification_max_age}. A, B and C hold one blob, and no scrub runs. */
final class VerificationSchedule {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_AGE = Duration.ofSeconds(60);
    private static final Duration BEYOND_MAX_AGE = MAX_AGE.plusSeconds(10);

    static final Map<String, Consumer<VerificationSchedule>> SCHEDULES = new TreeMap<>(Map.of(
            "a maintenance follows old damage", VerificationSchedule::stopAfterOldDamage,
            "a retire follows damage of copies that were verified for the drain",
                    VerificationSchedule::retireAfterDamage,
            "a release follows old damage", VerificationSchedule::releaseAfterOldDamage,
            "an existence check follows old damage", VerificationSchedule::checkAfterOldDamage,
            "a check that replaces an upload follows new damage", VerificationSchedule::checkAfterNewDamage,
            "a second maintenance request lowers the age", VerificationSchedule::lowerAge,
            "all clocks go back while a peer runs", VerificationSchedule::setClocksBack,
            "all clocks go back while a peer is stopped", VerificationSchedule::setClocksBackDuringStop,
            "a peer starts with the time at which it stopped", VerificationSchedule::startWithOldClock,
            "a peer gets a backup that predates old damage's discovery", VerificationSchedule::restoreOldDamage));

    private final Environment environment;
    private final Simulation simulation;
    private final Cluster cluster;
    private final Client client;
    private final Digest digest;
    private final StorageMachine memberA;
    private final StorageMachine memberB;
    private final StorageMachine memberC;

    private VerificationSchedule(Environment environment) {
        this.environment = environment;
        Settings settings = Settings.DEFAULTS
                .withValue("verification_max_age", MAX_AGE.toSeconds() + "s")
                .withValue("scrub_rate", "0");
        simulation = new Simulation(environment, new ClusterShape(4, 0, 4, 3, 1, settings));
        cluster = simulation.cluster;
        client = new Client(cluster, simulation.checkers, "client");
        digest = environment.createBlob(100);
        client.putBlob(digest, _ -> {});
        waitForClient();
        // After a checkpoint, a start replays no record, and so does not find the damage.
        environment.scheduler.runFor(Duration.ofSeconds(5));
        List<StorageMachine> holders = cluster.listIntactHolders(digest);
        memberA = holders.get(0);
        memberB = holders.get(1);
        memberC = holders.get(2);
        // A start reads the active segment, and seals it.
        memberB.restart();
        environment.scheduler.runFor(Duration.ofSeconds(5));
        memberB.getDirectory().corruptCopy(digest);
    }

    static RunResult runSchedule(String name) {
        return RunResult.runScript(1, null, environment -> {
            var schedule = new VerificationSchedule(environment);
            SCHEDULES.get(name).accept(schedule);
            schedule.simulation.recoverAndAudit(schedule.client::isIdle);
        });
    }

    private void stopAfterOldDamage() {
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        requestAndCheckMaintenance();
    }

    private void releaseAfterOldDamage() {
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.RETIRE, List.of(memberA.getName()), _ -> {});
        simulation.waitUntil("A is retired", TIMEOUT, () -> cluster.isRetired(memberA));
    }

    /** Without C, A is safe to stop once B and the new member have verified their copies. */
    private void retireAfterDamage() {
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.DRAIN, List.of(memberA.getName()), _ -> {});
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        List.of(memberA, memberC).forEach(member -> member.stop(StorageMachine.StopKind.KILL));
        environment.scheduler.runFor(Duration.ofSeconds(30));
        checkDamageWasFound();
        memberB.getDirectory().corruptCopy(digest);
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.RETIRE, List.of(memberA.getName()), _ -> {});
        simulation.waitUntil("A is retired", TIMEOUT, () -> cluster.isRetired(memberA));
        checkDamageWasFound();
    }

    private void checkAfterOldDamage() {
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        checkExistence(Evidence.CONTENT);
    }

    private void checkAfterNewDamage() {
        memberC.getDirectory().corruptCopy(digest);
        checkExistence(Evidence.CONTENT_ALWAYS);
    }

    private void lowerAge() {
        requestMaintenance();
        simulation.operator.submitMaintenance(cluster.log.findLeader(), memberA.getName(), Duration.ZERO);
        simulation.waitUntil(
                "the request is accepted",
                TIMEOUT,
                () -> !cluster.log.getState().listActiveOperations().isEmpty());
        waitForOperations();
        checkDamageWasFound();
    }

    private void setClocksBack() {
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        shiftAllClocks(BEYOND_MAX_AGE.negated());
        environment.scheduler.runFor(Duration.ofSeconds(3));
        requestAndCheckMaintenance();
    }

    private void setClocksBackDuringStop() {
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        memberB.stop(StorageMachine.StopKind.KILL);
        shiftAllClocks(Duration.ofHours(-1));
        startMemberB();
        requestAndCheckMaintenance();
    }

    private void startWithOldClock() {
        memberB.stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        memberB.shiftWallClock(-BEYOND_MAX_AGE.toMillis());
        startMemberB();
        requestAndCheckMaintenance();
    }

    private void restoreOldDamage() {
        memberB.getDirectory().takeBackup();
        environment.scheduler.runFor(BEYOND_MAX_AGE);
        requestAndCheckMaintenance();
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.RESUME, List.of(memberA.getName()), _ -> {});
        environment.scheduler.runFor(Duration.ofSeconds(15));
        memberB.restoreBackup();
        startMemberB();
        requestAndCheckMaintenance();
    }

    private void startMemberB() {
        if (!memberB.isRunning()) {
            memberB.start();
        }
        environment.scheduler.runFor(Duration.ofSeconds(15));
    }

    private void shiftAllClocks(Duration shift) {
        cluster.listMachines().forEach(machine -> machine.shiftWallClock(shift.toMillis()));
        cluster.log.listMembers().forEach(member -> member.shiftWallClock(shift.toMillis()));
    }

    /** Without C, the check needs the copy of B. */
    private void checkExistence(Evidence evidence) {
        memberC.stop(StorageMachine.StopKind.KILL);
        environment.scheduler.runFor(Duration.ofMillis(1));
        client.findMissing(Namespace.DEFAULT_NAME, List.of(digest), evidence);
        waitForClient();
    }

    private void requestAndCheckMaintenance() {
        requestMaintenance();
        checkDamageWasFound();
    }

    private void requestMaintenance() {
        simulation.operator.submitOperation(
                cluster.log.findLeader(), OperationType.MAINTENANCE, List.of(memberA.getName()), _ -> {});
        simulation.waitUntil(
                "the request is accepted",
                TIMEOUT,
                () -> cluster.getMap().findNode(memberA.getName()).state().isMaintenance());
        waitForOperations();
    }

    private void checkDamageWasFound() {
        Invariant.SAFE_TO_STOP.require(
                memberB.getDirectory().hasIntactCopy(digest),
                () -> "%s is safe to stop while the copy on %s is corrupt".formatted(memberA, memberB));
    }

    private void waitForOperations() {
        simulation.waitUntil(
                "the operation is done",
                TIMEOUT,
                () -> cluster.log.getState().listActiveOperations().isEmpty());
    }

    private void waitForClient() {
        simulation.waitUntil("the client is idle", TIMEOUT, client::isIdle);
    }
}
