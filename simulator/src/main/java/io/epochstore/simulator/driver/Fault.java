package io.epochstore.simulator.driver;

/** The kinds of fault. {@link FaultInjector} implements them. */
public enum Fault {
    KILL_NODE,
    POWER_LOSS,
    CRASH_INSIDE_DISK_TASK,
    CRASH_DURING_RECOVERY,
    TOTAL_POWER_LOSS,
    STOP_SAFE_NODE,
    PAUSE_NODE,
    PAUSE_CLIENT,
    ISOLATE_NODE,
    PARTITION,
    ONE_WAY_PARTITION,
    UNRELIABLE_NETWORK,
    HOLD_OLD_MAP,
    DROP_SYNC,
    DROP_CLIENT_TRAFFIC,
    SLOW_DISK,
    FULL_DISK,
    FAILED_FSYNC,
    CLOCK_JUMP,
    KILL_LEDGER_MEMBER,
    KILL_LEDGER,
    PAUSE_LEDGER_LEADER,
    ELECTION,
    REPLACE_LEDGER_MEMBER,
    EMPTY_DISK,
    OLD_DISK,
    DESTROY_MACHINE,
    FLIP_BIT;

    /** Whether the fault destroys durable copies. */
    public boolean isDestructive() {
        return this == EMPTY_DISK || this == OLD_DISK || this == DESTROY_MACHINE || this == FLIP_BIT;
    }
}
