"""Changes of the ledger's members, each with a crash of a member during the joint consensus."""

import concurrent.futures
import random
import shutil
import time

# About the duration of a change, so that the crash comes before, during or after it.
MAX_CRASH_DELAY_SECONDS = 0.5


def replace_member(injector):
    """Replaces a member by a new process and back again, so that the recorder's addresses stay valid."""
    cluster = injector.cluster
    old_name = random.choice(injector.list_member_names())
    cluster.spawn_process("--ledger")
    new_name = cluster.list_members()[-1].name
    _swap_members(injector, new_name, old_name)
    shutil.rmtree(cluster.get_data_directory(old_name))
    cluster.start_processes([old_name])
    injector.wait_until_listening(old_name)
    _swap_members(injector, old_name, new_name)


def _swap_members(injector, added_name, removed_name):
    cluster = injector.cluster
    survivors = [member for member in injector.admin.members if member.name not in (added_name, removed_name)]
    survivor_names = [member.name for member in survivors]
    request = {"add": [cluster.get_member_address(added_name)], "remove": [removed_name]}

    def send_change():
        random.choice(survivors).send_request("POST", "/v1/ledger/members", request)

    def try_change():
        """A new member exits if a later leader has overwritten its addition."""
        if {row["name"] for row in injector.get_fresh("/v1/ledger/members")["members"]} == {
            *survivor_names,
            added_name,
        }:
            return True
        if not cluster.is_running(added_name):
            cluster.start_processes([added_name])
        send_change()
        return False

    leader_name = injector.get_leader()
    killed_name = leader_name if leader_name in survivor_names else random.choice(survivor_names)
    with injector.record_fault("kill_during_member_change", [killed_name]):
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            change = executor.submit(send_change)
            time.sleep(random.uniform(0, MAX_CRASH_DELAY_SECONDS))
            cluster.kill_processes([killed_name])
            change.result()
        injector.restart_processes([killed_name])
    injector.expect(f"{added_name} replaces {removed_name}", try_change)
    injector.expect(f"{added_name} becomes ready", cluster.get_endpoint(added_name).is_ready)
    injector.expect(f"{removed_name} exits", lambda: not cluster.is_running(removed_name))
