"""Compares what `GET /v1/cluster` reports and advises with the disks and with the command line's answers."""

import re
import shlex

from blackbox.local.injector import REPLICA_COUNT

# Twice the 15 s by which the counts may trail the disks.
COPY_COUNT_TIMEOUT_SECONDS = 30
# Advice rests on heartbeats, and so trails a fault by a few seconds.
ADVICE_TIMEOUT_SECONDS = 10
ADVISED_COMMAND_PATTERN = re.compile(
    r"`(?:epochstore )?(node (?:add|drain|maintenance|resume|retire|declare-loss)[^`]*)`"
)


def expect_true_copy_counts(injector):
    """Requires that the status reports no more copies than the running nodes' disks have. Damage must be known."""
    blobs = injector.list_saved_blobs()
    names = injector.cluster.list_running_node_names() + injector.cluster.list_duplicate_names()
    evidence = {}

    def is_status_true():
        status = injector.get_fresh("/v1/cluster")
        copy_counts = injector.count_intact_copies(names)
        min_copy_count = min((copy_counts[blob.digest] for blob in blobs), default=REPLICA_COUNT)
        thresholds = range(1, REPLICA_COUNT + 1)
        actual = [sum(count >= threshold for count in copy_counts.values()) for threshold in thresholds]
        reported = [sum(row["blob_count"] for row in status["redundancy"][threshold:]) for threshold in thresholds]
        evidence.update(
            health=status["health"],
            min_copies={"reported": status["min_live_copies"], "actual": min_copy_count},
            blobs_with_at_least_1_2_3_copies={"reported": reported, "actual": actual},
        )
        return (
            status["min_live_copies"] <= min_copy_count
            and (status["health"] != "OK" or min_copy_count >= REPLICA_COUNT)
            and all(reported_count <= actual_count for reported_count, actual_count in zip(reported, actual))
        )

    expectation = "the reported copies are on the disks"
    injector.expect(expectation, is_status_true, COPY_COUNT_TIMEOUT_SECONDS, "true-status", evidence)


def expect_failing_check(injector, *codes):
    injector.expect(
        f"one of the checks {codes} fails",
        lambda: any(check["code"] in codes for check in injector.get_fresh("/v1/cluster")["checks"]),
        promise="true-status",
    )


def expect_valid_advice(injector, lost_names):
    """Requires that each advised command passes a dry run, and declares the loss of no node outside `lost_names`."""
    intact_names = {node.name for node in injector.cluster.list_nodes()} - set(lost_names)
    evidence = {}

    def is_valid(command):
        result = injector.cluster.run_command(*command, "--dry-run")
        evidence.update(command=command, exit_code=result.returncode, error=result.stderr)
        return result.returncode == 0 and ("declare-loss" not in command or intact_names.isdisjoint(command))

    injector.expect(
        f"the advice is accepted, and declares the loss of at most {lost_names}",
        lambda: all(map(is_valid, _list_advised_commands(injector))),
        ADVICE_TIMEOUT_SECONDS,
        "valid-advice",
        evidence,
    )


def follow_advice(injector, subcommand, lost_names):
    """Waits until the status advises `node SUBCOMMAND`, and requires that this command succeeds at its first run."""
    command = injector.expect(
        f"the status advises `node {subcommand}`",
        lambda: next((command for command in _list_advised_commands(injector) if subcommand in command), None),
        promise="valid-advice",
    )
    expect_valid_advice(injector, lost_names)
    injector.run_command(*command, promise="valid-advice")


def _list_advised_commands(injector):
    checks = injector.get_fresh("/v1/cluster")["checks"]
    return [shlex.split(text) for check in checks for text in ADVISED_COMMAND_PATTERN.findall(check["advice"])]
