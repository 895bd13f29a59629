"""A Git repository whose old version of one file only `git lfs prune --verify-remote` protects."""

import os
import subprocess

from lib.harness import compute_digest
from operator_cluster import OperatorCluster, log_event, require_setup


class LfsRepository:
    def __init__(self, cluster: OperatorCluster, lfs_url: str) -> None:
        self.directory = cluster.directory / "repository"
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(cluster.directory), "GIT_TERMINAL_PROMPT": "0"}
        self.directory.mkdir()
        self.require_git("init", "--bare", cluster.directory / "origin.git")
        self.require_git("init")
        self.require_git("lfs", "install")
        self.require_git("lfs", "track", "*.exr")
        self.require_git("config", "lfs.url", lfs_url)
        self.require_git("remote", "add", "origin", cluster.directory / "origin.git")

    def run_git(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        options = ["-c", "user.name=a", "-c", "user.email=a@example.com", "-c", "init.defaultBranch=main"]
        return subprocess.run(
            ["git", *options, *map(str, arguments)],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=120,
        )

    def require_git(self, *arguments: object) -> None:
        result = self.run_git(*arguments)
        require_setup(result.returncode == 0, f"git {arguments}: {result.stderr}")

    def commit_frame(self, content: bytes) -> str:
        """Replaces frame.exr, and returns the OID of content."""
        (self.directory / "frame.exr").write_bytes(content)
        self.require_git("add", ".")
        self.require_git("commit", "--message", "Render the frame")
        return compute_digest(content)

    def has_local_object(self, oid: str) -> bool:
        return (self.directory / ".git/lfs/objects" / oid[:2] / oid[2:4] / oid).exists()

    def prune_objects(self) -> None:
        result = self.run_git("lfs", "prune", "--verify-remote")
        output = " ".join((result.stdout + result.stderr).split())
        log_event(f"$ git lfs prune --verify-remote -> exit {result.returncode}: {output[-300:]}")

    def clone_origin(self, directory_name: str) -> subprocess.CompletedProcess[str]:
        lfs_url = self.run_git("config", "lfs.url").stdout.strip()
        parent = self.directory.parent
        return self.run_git("clone", "--config", f"lfs.url={lfs_url}", parent / "origin.git", parent / directory_name)

    @staticmethod
    def find_error(result: subprocess.CompletedProcess[str]) -> str:
        return next((line for line in result.stderr.splitlines() if "Smudge error" in line), result.stderr)[-220:]
