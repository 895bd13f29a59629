package io.epochstore.simulator.driver;

/** The kinds of fault. {@link FaultInjector} implements them. */
public enum Fault {
    KILL_NODE,
    KILL_REPLICA_SET,
    POWER_LOSS,
    CRASH_INSIDE_DISK_TASK,
    CRASH_DURING_RECOVERY,
    TOTAL_POWER_LOSS,
    STOP_SAFE_NODE,
    START_RETIRED_NODE,
    CHANGE_RELEASE,
    PAUSE_NODE,
    PAUSE_CLIENT,
    ISOLATE_NODE,
    ISOLATE_REPLICA_SET,
    PARTITION,
    ONE_WAY_PARTITION,
    BLOCK_RPC_PORT,
    CUT_LEDGER_LINKS,
    CUT_CLIENT_LINKS,
    DROP_PROBE_DATAGRAMS,
    REPLAY_PROBE_DATAGRAMS,
    UNRELIABLE_NETWORK,
    HOLD_OLD_MAP,
    DROP_SYNC,
    DROP_CLIENT_TRAFFIC,
    DROP_REPLICATION,
    SLOW_DISK,
    FULL_DISK,
    FAILED_FSYNC,
    FAILED_READS,
    FAILED_OPENS,
    CLOCK_JUMP,
    KILL_LEDGER_MEMBER,
    KILL_LEDGER,
    PAUSE_LEDGER_LEADER,
    ELECTION,
    REPLACE_LEDGER_MEMBER,
    EMPTY_DISK,
    OLD_DISK,
    DESTROY_MACHINE,
    DUPLICATE_PROCESS,
    CORRUPT_SUMMARY,
    CORRUPT_COPIES,
    CORRUPT_ALL_COPIES,
    DROP_RECORDS;

    /** Whether the fault makes copies faulty. */
    public boolean isDestructive() {
        return compareTo(EMPTY_DISK) >= 0;
    }

    /** Whether the cluster reaches a steady state while the fault lasts, in which its status must be true. */
    public boolean isSteady() {
        return switch (this) {
            case KILL_NODE, KILL_REPLICA_SET, POWER_LOSS, STOP_SAFE_NODE, ISOLATE_NODE, BLOCK_RPC_PORT, FULL_DISK ->
                true;
            default -> false;
        };
    }

    /** Whether the fault can delay or fail requests to a running node. */
    public boolean disturbsRequests() {
        return switch (this) {
            case PAUSE_NODE,
                    PAUSE_CLIENT,
                    ISOLATE_NODE,
                    ISOLATE_REPLICA_SET,
                    PARTITION,
                    ONE_WAY_PARTITION,
                    BLOCK_RPC_PORT,
                    CUT_CLIENT_LINKS,
                    UNRELIABLE_NETWORK,
                    DROP_CLIENT_TRAFFIC,
                    DROP_REPLICATION,
                    SLOW_DISK,
                    FAILED_READS,
                    FAILED_OPENS -> true;
            default -> false;
        };
    }
}
