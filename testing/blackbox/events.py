"""The record of a run: one JSON line for each request, fault and assertion."""

import dataclasses
import enum
import json
import threading
import time

FORMAT_VERSION = 1

OK = "OK"
NOT_FOUND = "NOT_FOUND"
NO_RESPONSE = "NO_RESPONSE"
WRONG_CONTENT = "WRONG_CONTENT"
JAVA_CLIENT = "java-client"

_WALL_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time():
    """Returns Unix time that does not follow changes of the wall clock after the process has started."""
    return _WALL_CLOCK_OFFSET + time.monotonic()


class Kind(enum.StrEnum):
    WRITE = "write"
    MISMATCHED_WRITE = "mismatched_write"
    READ = "read"
    FIND_MISSING = "find_missing"
    FINAL_READ = "final_read"
    LOCATE = "locate"
    STATUS = "status"
    HISTORY = "history"
    FINAL_HISTORY = "final_history"
    OPERATION = "operation"
    CANCEL = "cancel"
    FAULT = "fault"
    LOSS = "loss"
    LOAD_RESULT = "load_result"
    ASSERTION = "assertion"


@dataclasses.dataclass(slots=True)
class Event:
    """`recorder` sent a request to the process `target` at `start`, and had its `outcome` at `end`.

    `outcome` is OK, an error code of the product, NO_RESPONSE or WRONG_CONTENT. `epoch` is the one that `target`
    reported as its own. A fault has its type in `details["type"]` and the affected names in `details["targets"]`.
    """

    kind: Kind
    start: float
    end: float
    recorder: str = ""
    target: str = ""
    outcome: str = OK
    epoch: int | None = None
    digest: str | None = None
    details: dict = dataclasses.field(default_factory=dict)

    def to_json(self):
        return json.dumps({field: getattr(self, field) for field in self.__slots__}, separators=(",", ":"))


class EventLog:
    """Appends the events of one recorder to a new file. Thread-safe."""

    def __init__(self, path, recorder):
        self._recorder = recorder
        self._lock = threading.Lock()
        self._file = open(path, "x", buffering=1, encoding="utf-8")
        self._file.write(json.dumps({"format_version": FORMAT_VERSION}) + "\n")

    def append(self, kind, start, **fields):
        """Records an event that ends now, and returns it."""
        event = Event(kind, start, get_time(), self._recorder, **fields)
        with self._lock:
            self._file.write(event.to_json() + "\n")
        return event

    def close(self):
        self._file.close()


def read_events(paths):
    """Returns the events of all files in `paths`, ordered by start time."""
    events = []
    for path in paths:
        with open(path, encoding="utf-8-sig") as file:
            rows = (json.loads(line) for line in file if line.strip())
            if next(rows, None) != {"format_version": FORMAT_VERSION}:
                raise ValueError(f"{path} does not start with format_version {FORMAT_VERSION}")
            events.extend(Event(**row) for row in rows)
    return sorted(events, key=lambda event: event.start)
