"""A client of one storage node's HTTP data API."""

import concurrent.futures
import random

from blackbox.events import NOT_FOUND, OK, WRONG_CONTENT, Kind, get_time
from blackbox.workload.blobs import choose_range, compute_digest, create_blob, create_large_blob

MAX_STAMP_AGE_EPOCHS = 20
CONCURRENT_READER_COUNT = 4
READS_AFTER_WRITE_COUNT = 2


class HttpClient:
    def __init__(self, endpoint, log, pool):
        self.endpoint = endpoint
        self._log = log
        self._pool = pool
        self._last_epoch = 1

    def send_random_write(self):
        """Writes a new blob or a duplicate, at times stamped with an old epoch as by a client on an old map."""
        duplicate = self._pool.choose_saved() if random.random() < 0.1 else None
        stamp = None
        if random.random() < (0.5 if duplicate else 0.05):
            stamp = max(1, self._last_epoch - random.randint(0, MAX_STAMP_AGE_EPOCHS))
        self.write_blob(duplicate or create_blob(), is_duplicate=bool(duplicate), stamp=stamp)

    def send_random_read(self):
        blob = self._pool.choose_saved()
        if blob:
            actions = (self.read_blob, self.read_range, self._read_size, self.find_missing)
            random.choices(actions, (16, 2, 1, 1))[0](blob)

    def transfer_large_blobs(self):
        """Writes a large blob, and reads that and an earlier one, both whole and in part."""
        blob = create_large_blob()
        self.write_blob(blob)
        for target_blob in filter(None, (blob, self._pool.choose_large())):
            for read in random.sample((self.read_blob, self.read_range, self.read_range), 3):
                read(target_blob)

    def read_during_write(self):
        """Reads a new blob on several connections while it is written, so that a stale "absent" could be reused."""
        blob = create_blob()

        def read_repeatedly(write):
            while not write.done():
                self.read_blob(blob)
            for _ in range(READS_AFTER_WRITE_COUNT):
                self.read_blob(blob)

        self.read_blob(blob)
        with concurrent.futures.ThreadPoolExecutor(1 + CONCURRENT_READER_COUNT) as executor:
            write = executor.submit(self.write_blob, blob)
            list(executor.map(read_repeatedly, [write] * CONCURRENT_READER_COUNT))
            write.result()

    def write_mismatched_blob(self):
        """Uploads under the digest of a blob that differs in one byte, and then asks for that digest."""
        blob = random.choices((create_blob, create_large_blob), (9, 1))[0]()
        content = bytearray(blob.generate_content())
        content[random.randrange(blob.size)] ^= 1
        start = get_time()
        response = self.endpoint.send_request("PUT", f"/cas/{blob.digest}", bytes(content))
        self._record(Kind.MISMATCHED_WRITE, start, blob, response, response.outcome)
        self.read_blob(blob)

    def write_blob(self, blob, is_duplicate=False, stamp=None):
        content = blob.generate_content()
        # http.client sends an iterator with the chunked transfer coding.
        body = iter((content[: blob.size // 2], content[blob.size // 2 :])) if random.random() < 0.2 else content
        headers = {} if stamp is None else {"Epochstore-Epoch": str(stamp)}
        method, path = random.choice((("PUT", f"/cas/{blob.digest}"), ("POST", "/cas")))
        start = get_time()
        response = self.endpoint.send_request(method, path, body, headers)
        outcome = response.outcome
        if outcome == OK and method == "POST" and response.parse_json().get("digest") != blob.digest:
            outcome = WRONG_CONTENT
        self._record(Kind.WRITE, start, blob, response, outcome, is_duplicate=is_duplicate, stamp=stamp)
        if not is_duplicate:
            (self._pool.add_saved if outcome == OK else self._pool.unacknowledged.append)(blob)
        return outcome

    def read_blob(self, blob, kind=Kind.READ):
        return self._read(kind, blob, "GET", {}, lambda response: compute_digest(response.body) == blob.digest)

    def read_range(self, blob):
        first, last = choose_range(blob)
        forms = (f"{first}-{last}", last + 1), (f"{first}-", blob.size), (f"-{blob.size - first}", blob.size)
        range_text, end = random.choices(forms, (4, 1, 1))[0]
        expected = blob.generate_content()[first:end]
        headers = {"Range": f"bytes={range_text}"}
        self._read(Kind.READ, blob, "GET", headers, lambda response: response.body == expected)

    def _read_size(self, blob):
        self._read(Kind.READ, blob, "HEAD", {}, lambda response: int(response.headers["content-length"]) == blob.size)

    def _read(self, kind, blob, method, headers, is_correct):
        start = get_time()
        response = self.endpoint.send_request(method, f"/cas/{blob.digest}", headers=headers)
        outcome = NOT_FOUND if response.status == 404 else response.outcome
        if outcome == OK and not is_correct(response):
            outcome = WRONG_CONTENT
        self._record(kind, start, blob, response, outcome, method=method)
        return outcome

    def find_missing(self, saved_blob):
        """Asks about a saved blob, one that was never sent, and the last one whose write failed."""
        blobs = [saved_blob, create_blob(), *self._pool.unacknowledged[-1:]]
        start = get_time()
        response = self.endpoint.send_request("POST", "/v1/find-missing", {"digests": [blob.digest for blob in blobs]})
        answer = response.parse_json()
        for blob in blobs:
            outcome = response.outcome
            if outcome == OK and blob.digest in answer["missing"]:
                outcome = "UNDECIDED" if blob.digest in answer["undecided"] else NOT_FOUND
            self._record(Kind.FIND_MISSING, start, blob, response, outcome)
            if outcome == OK and blob is not saved_blob:
                self._pool.add_saved(blob)

    def _record(self, kind, start, blob, response, outcome, **details):
        self._last_epoch = response.epoch or self._last_epoch
        if outcome != OK:
            details["message"] = response.parse_json().get("message")
        target = self.endpoint.name
        self._log.append(
            kind, start, target=target, outcome=outcome, epoch=response.epoch, digest=blob.digest, details=details
        )
