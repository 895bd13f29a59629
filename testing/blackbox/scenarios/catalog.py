"""The scenarios by name, with the cluster that each needs."""

import collections.abc
import dataclasses

from blackbox.scenarios import copy_counts, damage, last_holder, partitions, routine


@dataclasses.dataclass(frozen=True)
class Scenario:
    run: collections.abc.Callable
    node_count: int
    needs_firewall: bool = False


# The slowest come first, so that a parallel run ends soonest.
SCENARIOS = {
    scenario.run.__name__: scenario
    for scenario in (
        Scenario(partitions.old_ledger_disk_keeps_one_history, 6, needs_firewall=True),
        Scenario(partitions.no_stale_miss_after_empty_replacement, 6, needs_firewall=True),
        Scenario(partitions.no_stale_miss_after_clone, 6, needs_firewall=True),
        Scenario(partitions.no_stale_miss_after_declared_loss, 6, needs_firewall=True),
        Scenario(partitions.even_split_serves_reads_and_recovers, 4, needs_firewall=True),
        Scenario(copy_counts.counts_no_copy_on_full_node, 3),
        Scenario(last_holder.refuses_retire_of_only_holder, 4, needs_firewall=True),
        Scenario(last_holder.waits_for_failed_only_holder, 4, needs_firewall=True),
        Scenario(last_holder.keeps_and_reads_drained_last_holder, 7),
        Scenario(last_holder.hands_over_retired_directory, 6),
        Scenario(damage.reports_corrupt_record_of_two_holders, 3),
        Scenario(damage.reports_corrupt_header_of_three_holders, 3),
        Scenario(damage.reports_deleted_file_of_two_holders, 3),
        Scenario(damage.reports_deleted_file_of_three_holders, 3),
        Scenario(damage.upload_ends_declared_loss_of_digest, 3),
        Scenario(routine.advises_declaration_after_crash_destroys_node, 4),
        Scenario(routine.rolling_patch_needs_no_operator, 4),
        Scenario(copy_counts.reports_blocked_rpc_port, 4, needs_firewall=True),
        Scenario(copy_counts.counts_no_copy_of_lost_blobs, 6),
        Scenario(partitions.minority_serves_new_client_after_member_restart, 4, needs_firewall=True),
        Scenario(partitions.minority_serves_through_wiped_gateway, 5, needs_firewall=True),
        Scenario(partitions.even_split_serves_through_wiped_gateway, 4, needs_firewall=True),
        Scenario(routine.retire_of_dead_node_needs_no_declaration, 4),
        Scenario(routine.restart_of_all_processes_needs_no_operator, 4),
        Scenario(routine.restart_needs_no_operator, 4),
        Scenario(damage.retire_preserves_last_intact_copy, 4),
        Scenario(damage.retire_repairs_corrupt_peers, 4),
        Scenario(damage.release_preserves_last_intact_copy, 4),
        Scenario(damage.upload_replaces_two_corrupt_copies, 3),
        Scenario(damage.upload_replaces_three_corrupt_copies, 3),
        Scenario(damage.upload_replaces_deleted_files, 3),
    )
}
