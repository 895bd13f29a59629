# A refused `put(Path)` blamed its intact file

**Found by** an independent model-run record of client requests.

**Symptom.** 50 of 150 writes that a quota refused threw `UncheckedIOException` with a `ClosedChannelException`.

**Cause.** The end of the write closed the file during the read for another attempt, and that read's error took precedence.

**Fix.** `FileSource` reports no error after `close`, and `put` reads the error before it closes the file itself.

**Test.** `FileSourceTest`, and `bin/reproduce refused-put-blames-local-file`.
