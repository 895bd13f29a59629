"""Stores files over HTTP, sends only those that are missing, and fetches each back. Uses only the standard library.

Usage: python3 store_and_fetch.py NODE_URL FILE...
For a cluster with TLS, set EPOCHSTORE_CA_FILE and EPOCHSTORE_TOKEN.
"""

import hashlib
import json
import os
import ssl
import sys
import urllib.error
import urllib.request

TIMEOUT_SECONDS = 60
TLS_CONTEXT = ssl.create_default_context(cafile=os.environ.get("EPOCHSTORE_CA_FILE"))


def send_request(method, url, body=None):
    request = urllib.request.Request(url, data=body, method=method)
    if url.startswith("https:"):
        request.add_unredirected_header("Authorization", "Bearer " + os.environ["EPOCHSTORE_TOKEN"])
    return urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=TLS_CONTEXT)


def compute_digest(stream):
    return hashlib.file_digest(stream, "sha256").hexdigest()


def main(node_url, *paths):
    node_url = node_url.rstrip("/")
    digests_by_path = {}
    for path in paths:
        with open(path, "rb") as file:
            digests_by_path[path] = compute_digest(file)
    paths_by_digest = {digest: path for path, digest in digests_by_path.items()}

    query = json.dumps({"digests": list(paths_by_digest)}).encode()
    with send_request("POST", f"{node_url}/v1/find-missing", query) as response:
        missing_digests = json.load(response)["missing"]
    for digest in missing_digests:
        with open(paths_by_digest[digest], "rb") as file:
            send_request("PUT", f"{node_url}/cas/{digest}", file).close()
    print(f"uploaded {len(missing_digests)} of {len(paths_by_digest)} blobs")

    for path, digest in digests_by_path.items():
        with send_request("GET", f"{node_url}/cas/{digest}") as response:
            if compute_digest(response) != digest:
                sys.exit(f"the download of {path} does not match digest={digest}")
        print(f"{digest}  {path}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except urllib.error.HTTPError as error:
        # 404 proves that a blob is absent. After a 503, repeating any request is safe.
        sys.exit(f"HTTP {error.code}: {error.read().decode()}")
