"""A `git lfs push` of an object that the node takes 340 s to pass to its replicas."""

import os
import subprocess
import time
from pathlib import Path

from known_proxy import DelayingProxy
from known_support import IS_CONTROL
from lib.faults import start_fault_cluster
from lib.harness import compute_digest, require

PROXY_ADDRESS = "127.0.0.1:8080"
NGINX_CONFIGURATION = """
user root; pid nginx.pid; error_log nginx.log;
events {}
http {
    access_log off;
    upstream nodes { %s }
    server {
        listen %s;
        location / {
            proxy_pass http://nodes/;
            proxy_http_version 1.1;
            proxy_request_buffering off;
            proxy_buffering off;
            proxy_read_timeout %s;
            client_max_body_size 0;
            proxy_set_header X-Forwarded-Host $http_host;
            proxy_set_header X-Forwarded-Proto $scheme;
        }
    }
}
"""


def start_nginx(directory: Path, node_urls: list[str]) -> str:
    """Returns the proxy's URL. It ends with the PID namespace of bin/reproduce."""
    path = directory / "nginx.conf"
    servers = " ".join(f"server {url.removeprefix('http://')};" for url in node_urls)
    path.write_text(NGINX_CONFIGURATION % (servers, PROXY_ADDRESS, "600s" if IS_CONTROL else "60s"))
    subprocess.run(["nginx", "-p", directory, "-c", path], check=True)
    return f"http://{PROXY_ADDRESS}"


def check_push(has_proxy: bool, timeout_s: int, upstream_count: int = 1) -> None:
    with start_fault_cluster(3) as cluster:
        names = cluster.list_names()
        DelayingProxy(cluster, names, [cluster.list_ports(name)[0] for name in names], bytes_per_second=0.7e6)
        cluster.put_blobs("node-1", 5)
        repository = cluster.directory.parent / "repository"
        repository.mkdir()
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(repository.parent),
            "GIT_TRACE": "1",
            "GIT_TERMINAL_PROMPT": "0",
        }

        def run_git(*arguments: str, check: bool = True) -> subprocess.CompletedProcess:
            return subprocess.run(
                ["timeout", str(timeout_s), "git", *arguments],
                cwd=repository,
                env=environment,
                capture_output=True,
                text=True,
                check=check,
            )

        run_git("init")
        run_git("lfs", "install", "--local")
        run_git("lfs", "track", "*.exr")
        run_git("remote", "add", "origin", cluster.get_url("node-1") + "/unused.git")
        urls = [cluster.get_url(f"node-{number}") for number in range(1, upstream_count + 1)]
        run_git("config", "lfs.url", (start_nginx(repository.parent, urls) if has_proxy else urls[0]) + "/lfs")
        if IS_CONTROL:
            run_git("config", "lfs.activitytimeout", "600")
        (repository / "frame.exr").write_bytes(content := os.urandom(240_000_000))
        run_git("add", "frame.exr")
        start_time = time.monotonic()
        result = run_git("lfs", "push", "--object-id", "origin", compute_digest(content), check=False)
        summary = (
            f"git lfs push exited {result.returncode} after {time.monotonic() - start_time:.0f} s and"
            f" {result.stderr.count('HTTP: PUT')} uploads;"
            f" is_saved={not cluster.find_missing('node-1', [compute_digest(content)])['missing']}"
        )
        print(
            summary, [line[-200:] for line in result.stderr.splitlines() if "trace" not in line or "retry" in line][-3:]
        )
        require(result.returncode == 0, f"T7 violated: {summary}")
