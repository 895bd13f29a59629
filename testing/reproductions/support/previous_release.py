"""Builds release 0.2.0 from the checkout's history."""

import fcntl
import subprocess
from pathlib import Path

from lib.harness import LAUNCHER

COMMIT = "9271825"
DIRECTORY = LAUNCHER.parents[1] / ".build" / f"release-{COMMIT}"


def build_previous_release() -> Path:
    """Returns the root directory of the release, whose bin/epochstore has built its jars."""
    DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (DIRECTORY / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (DIRECTORY / ".build").exists():
            archive = subprocess.check_output(["git", "archive", COMMIT], cwd=LAUNCHER.parents[1])
            subprocess.run(["tar", "-x", "-C", DIRECTORY], input=archive, check=True)
        subprocess.run([DIRECTORY / "bin/epochstore", "--version"], check=True)
    return DIRECTORY
