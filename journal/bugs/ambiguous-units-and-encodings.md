# `undo_period=1M` meant one minute

**Found by** an independent model-run test of the command line's input.

**Symptom.** `1M` was silently a minute. `14 days`, `2w`, `10G` and `1PiB` got an error that named no unit, a UTF-16 list "digest has 3 characters", and `purge` refused a byte-order mark.

**Cause.** Units ignore letter case, and the errors gave only an example.

**Fix.** `Unit.parseInput` refuses `M` for a duration, and lists the units for an unknown one. The command line, configuration files and the admin API use it. A list that looks like UTF-16 is refused as such, and a digest argument may start with a byte-order mark.

**Rejected.** Changing `Unit.parseValue`. The state machine parses the texts of the log with it, so members of two releases would disagree.

**Cost.** `10M` for ten minutes is refused too.

**Tests.** `ParsersTest` and `DigestListTest`.
