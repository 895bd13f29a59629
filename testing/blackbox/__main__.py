"""The command line of the black-box check."""

import argparse
import contextlib
import itertools
import pathlib
import random
import signal
import subprocess
import sys
import threading

from blackbox.checks.promises import check_record
from blackbox.checks.record import Record
from blackbox.endpoint import Endpoint
from blackbox.events import EventLog, get_time, read_events
from blackbox.local.cluster import SHORT_RUN_OPTION, LocalCluster
from blackbox.local.faults import FAULTS_BY_NAME, draw_faults
from blackbox.local.injector import RECOVERY_TIMEOUT_SECONDS
from blackbox.local.load import start_load
from blackbox.local.network import enter_private_network
from blackbox.local.run import record_local_run
from blackbox.scenarios.catalog import SCENARIOS
from blackbox.suite import SKIPPED_EXIT_CODE, get_default_job_count, run_suite
from blackbox.workload.recorder import OPERATION_INTERVAL_SECONDS, Recorder

SCENARIO_REQUEST_INTERVAL_SECONDS = 0.1


def run_tests(arguments):
    return 0 if run_suite(arguments.patterns, arguments.installation, arguments.jobs, arguments.timeout) else 1


def run_scenario(arguments):
    scenario = SCENARIOS[arguments.name]
    cluster = LocalCluster(arguments.installation, arguments.output_directory / "cluster", enter_private_network())
    if scenario.needs_firewall and not cluster.firewall:
        print(f"blackbox: {arguments.name} needs root, nftables and iproute2", file=sys.stderr)
        return SKIPPED_EXIT_CODE
    with start_cluster(cluster, 0, [f"--nodes={scenario.node_count}", SHORT_RUN_OPTION]) as record_path:
        options = {"has_operators": False, "timeout_seconds": arguments.timeout}
        record_local_run(cluster, [scenario.run], record_path, SCENARIO_REQUEST_INTERVAL_SECONDS, **options)
    return print_report([record_path], clock_error_seconds=0)


def run_local(arguments):
    directory = arguments.output_directory / "cluster"
    cluster = LocalCluster(arguments.installation, directory, enter_private_network(), arguments.second_installation)
    print(f"seed {arguments.seed}", file=sys.stderr)
    end_time = get_time() + arguments.duration
    random_faults = draw_faults(cluster, arguments.seed, arguments.random_faults)
    faults = itertools.chain(
        (FAULTS_BY_NAME[name] for name in arguments.fault),
        itertools.takewhile(lambda _: get_time() < end_time, random_faults),
    )
    with contextlib.ExitStack() as stack:
        record_path = stack.enter_context(start_cluster(cluster, arguments.base_port, arguments.cluster_option))
        load = arguments.load and stack.enter_context(start_load(cluster, arguments.load, arguments.load_option))
        options = {"load": load, "timeout_seconds": arguments.timeout}
        record_local_run(cluster, faults, record_path, arguments.request_interval, **options)
    return print_report([record_path], clock_error_seconds=0)


@contextlib.contextmanager
def start_cluster(cluster, base_port, options):
    """Runs `cluster` for the block, and yields the path for its record."""
    cluster.directory.parent.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        cluster.create(base_port, *options)
        yield cluster.directory.with_name("record.jsonl")
    finally:
        cluster.kill_all()


def run_record(arguments):
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    token = arguments.token_file.read_text(encoding="utf-8-sig").strip()
    members = [Endpoint(name, url, token) for name, url in arguments.members]
    with contextlib.closing(EventLog(arguments.output, arguments.name)) as log:
        recorder = Recorder(log, members, arguments.request_interval)
        recorder.start_java_client(arguments.installation, arguments.seeds)
        for name, url in arguments.nodes:
            recorder.start_http_client(Endpoint(name, url))
        recorder.start_operators(arguments.operation_interval)
        stop_event.wait(arguments.duration)
        recorder.stop_workload()
        recorder.record_final_state()
    return 0


def run_check(arguments):
    return print_report(arguments.files, arguments.clock_error)


def print_report(paths, clock_error_seconds):
    report = check_record(Record(read_events(paths), clock_error_seconds))
    print(report.format_text())
    return 0 if report.is_passed() else 1


def parse_path(text):
    return pathlib.Path(text).resolve()


def parse_named_url(text):
    name, _, url = text.partition("=")
    if not url.startswith("http://"):
        raise argparse.ArgumentTypeError(f"expected NAME=http://HOST:PORT, got {text!r}")
    return name, url


def create_parser():
    parser = argparse.ArgumentParser(prog="blackbox", description="Checks Epochstore's promises from the outside.")
    commands = parser.add_subparsers(required=True)
    product = argparse.ArgumentParser(add_help=False)
    product.add_argument("--installation", type=parse_path, required=True, help="an unpacked bin/package archive")
    output = argparse.ArgumentParser(add_help=False)
    output.add_argument("--output-directory", type=parse_path, required=True, help="must not exist")
    timeout = argparse.ArgumentParser(add_help=False)
    timeout.add_argument("--timeout", type=int, default=RECOVERY_TIMEOUT_SECONDS, help="seconds for each condition")
    workload = argparse.ArgumentParser(add_help=False, parents=[product])
    workload.add_argument("--request-interval", type=float, default=0.05, help="mean seconds between a client's reads")

    test = commands.add_parser("test", parents=[timeout], help="run the checker's own tests and the scenarios")
    test.set_defaults(run=run_tests)
    test.add_argument("patterns", nargs="*", default=["*"], metavar="PATTERN", help="test names, with wildcards")
    test.add_argument("--installation", type=parse_path, help="an unpacked archive; by default, this checkout's")
    test.add_argument("--jobs", type=int, default=get_default_job_count(), help="clusters at a time")

    scenario = commands.add_parser("scenario", parents=[product, output, timeout], help="run one scenario, and check")
    scenario.set_defaults(run=run_scenario)
    scenario.add_argument("name", choices=SCENARIOS, metavar="NAME")

    local = commands.add_parser("local", parents=[workload, output, timeout], help="inject random faults, and check")
    local.set_defaults(run=run_local)
    local.add_argument("--second-installation", type=parse_path, help="another build, into which processes restart")
    local.add_argument("--fault", nargs="+", default=[], choices=FAULTS_BY_NAME, help="faults to inject first")
    local.add_argument("--random-faults", type=int, default=0, metavar="COUNT")
    local.add_argument("--duration", type=float, default=float("inf"), help="seconds in which random faults start")
    local.add_argument("--seed", type=int, default=random.getrandbits(32), help="selects the random faults")
    local.add_argument("--load", type=parse_path, metavar="WORKLOAD", help="also run `bench generate` with this file")
    local.add_argument("--load-option", action="append", default=[], help="passed to `bench generate`")
    local.add_argument("--base-port", type=int, default=0)
    local.add_argument("--cluster-option", action="append", default=[], help="passed to `cluster start`")

    record = commands.add_parser("record", parents=[workload], help="load a running cluster, and only record")
    record.set_defaults(run=run_record)
    record.add_argument("--name", required=True, help="this recorder's name in the fault log")
    record.add_argument("--members", nargs="+", type=parse_named_url, required=True, metavar="NAME=URL")
    record.add_argument("--nodes", nargs="+", type=parse_named_url, required=True, metavar="NAME=URL")
    record.add_argument("--seeds", nargs="+", required=True, metavar="HOST:RPC_PORT")
    record.add_argument("--token-file", type=parse_path, required=True, help="the admin token")
    record.add_argument("--output", type=parse_path, required=True, help="must not exist")
    record.add_argument("--duration", type=float, help="seconds; by default until SIGINT or SIGTERM")
    record.add_argument("--operation-interval", type=float, default=OPERATION_INTERVAL_SECONDS, help="mean seconds")

    check = commands.add_parser("check", help="check records and fault logs")
    check.set_defaults(run=run_check)
    check.add_argument("files", nargs="+", type=parse_path)
    check.add_argument("--clock-error", type=float, default=0.0, help="most seconds between the files' clocks")
    return parser


def main():
    arguments = create_parser().parse_args()
    try:
        return arguments.run(arguments)
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        print(f"blackbox: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
