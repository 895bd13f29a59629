"""The command line of the black-box check."""

import argparse
import contextlib
import pathlib
import random
import signal
import sys
import threading

from blackbox.checks.promises import check_record
from blackbox.checks.record import Record
from blackbox.endpoint import Endpoint
from blackbox.events import EventLog, read_events
from blackbox.local.cluster import LocalCluster
from blackbox.local.faults import FAULT_WEIGHTS, FAULTS_BY_NAME, PARTITION_WEIGHTS
from blackbox.local.load import start_load
from blackbox.local.run import record_local_run
from blackbox.workload.recorder import OPERATION_INTERVAL_SECONDS, Recorder


def run_local(arguments):
    faults = [FAULTS_BY_NAME[name] for name in arguments.fault]
    print(f"seed {arguments.seed}", file=sys.stderr)
    weights = FAULT_WEIGHTS | (PARTITION_WEIGHTS if "--partitionable" in arguments.cluster_option else {})
    faults += random.Random(arguments.seed).choices(list(weights), list(weights.values()), k=arguments.random_faults)
    arguments.output_directory.mkdir(parents=True)
    record_path = arguments.output_directory / "record.jsonl"
    cluster = LocalCluster(arguments.installation, arguments.output_directory / "cluster")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        cluster.create(arguments.base_port, *arguments.cluster_option)
        with contextlib.ExitStack() as stack:
            load = arguments.load and stack.enter_context(start_load(cluster, arguments.load, arguments.load_option))
            record_local_run(cluster, faults, record_path, arguments.request_interval, load)
    finally:
        cluster.kill_all()
    return print_report([record_path], clock_error_seconds=0)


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
    workload = argparse.ArgumentParser(add_help=False)
    workload.add_argument("--installation", type=parse_path, required=True, help="an unpacked bin/package archive")
    workload.add_argument("--request-interval", type=float, default=0.05, help="mean seconds between a client's reads")

    local = commands.add_parser("local", parents=[workload], help="inject faults into a new local cluster, and check")
    local.set_defaults(run=run_local)
    local.add_argument("--output-directory", type=parse_path, required=True, help="must not exist")
    local.add_argument("--fault", nargs="+", default=[], choices=FAULTS_BY_NAME, help="faults to inject first")
    local.add_argument("--random-faults", type=int, default=0, metavar="COUNT")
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
    except (OSError, RuntimeError, ValueError) as error:
        print(f"blackbox: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
