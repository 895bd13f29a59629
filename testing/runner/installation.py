"""The unpacked release archive that the clusters of a run use, and its ahead-of-time caches."""

import shutil
import subprocess
from pathlib import Path

from runner.job import ROOT_DIRECTORY, Job

RUN_DIRECTORY = ROOT_DIRECTORY / "target" / "tests"
INSTALLATION_DIRECTORY = RUN_DIRECTORY / "installation"
# JVM options that name the caches, for the acceptance tests. Empty until the caches exist.
CACHE_OPTIONS_PATH = RUN_DIRECTORY / "caches.options"
# With it, the installation's bin/epochstore finds the caches.
CACHE_ENVIRONMENT = {"XDG_CACHE_HOME": str(RUN_DIRECTORY / "cache")}
CACHE_JOB_NAME = "caches"


def install_checkout() -> None:
    """Replaces RUN_DIRECTORY."""
    shutil.rmtree(RUN_DIRECTORY, ignore_errors=True)
    INSTALLATION_DIRECTORY.mkdir(parents=True)
    archive = subprocess.check_output([ROOT_DIRECTORY / "bin/package", RUN_DIRECTORY], text=True).strip()
    subprocess.run(["tar", "-xzf", archive, "--strip-components=1", "-C", INSTALLATION_DIRECTORY], check=True)
    CACHE_OPTIONS_PATH.touch()


def create_cache_job() -> Job:
    command = [Path(__file__).with_name("create-caches"), INSTALLATION_DIRECTORY, CACHE_OPTIONS_PATH]
    return Job(CACHE_JOB_NAME, command, environment=CACHE_ENVIRONMENT)
