"""Builds earlier releases from the checkout's history."""

import fcntl
import subprocess
import sys
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]
COMMITS_BY_RELEASE = {"0.1.0": "d3e4115", "0.2.0": "9271825", "0.3.0": "dac175ca", "0.4.0": "d51bed7c"}
PREVIOUS_RELEASE = "0.4.0"


def build_release(release: str) -> Path:
    """Returns the root directory of the release, whose bin/epochstore has built its jars.

    The first call downloads dependencies, so it must precede the entry into a network namespace.
    """
    commit = COMMITS_BY_RELEASE[release]
    directory = ROOT_DIRECTORY / ".build" / f"release-{release}"
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / ".build").exists():
            archive = subprocess.run(["git", "archive", commit], cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE)
            if archive.returncode:
                sys.exit(f"release {release} needs commit {commit}; in a shallow clone, run `git fetch --unshallow`")
            subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
        subprocess.run([directory / "bin/epochstore", "--version"], check=True)
    return directory


def build_previous_release() -> Path:
    return build_release(PREVIOUS_RELEASE)
