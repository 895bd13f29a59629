# Concurrent uploads of one blob

## Problem

Many build jobs upload the same output at once. Up to 1 MiB the store's queue already merged their copies. Above that, each upload staged, hashed and synced a file of its own on every replica,
and each commit replaced the one before.

## Options

| Option | Result |
|---|---|
| Later uploads wait for the first | Not built. It also saves the transfers, but needs a rule for when the first is too slow. Any such rule lets a slow or wrong upload hold a fast one back, and each replica may choose another first |
| Comparing each later upload's chunks with the staged ones | Not built. It finds a disagreement early, but not who is right, and every upload must still send everything |
| **One file, with each chunk from whichever upload has it first** | Chosen. No upload waits, and one that is behind continues at the staged offset |

A wrong chunk shows only in the final hash. The replica then answers `DIGEST_MISMATCH` only to an upload that supplied every chunk. The others get `CONTENT_NEEDED`, and start again with a file of their own,
which no one can join. So wrong uploads cost a right one at most one further transfer, however many there are. Tags still follow the last chunk, so a failed file has none.

The client asks for sharing in `OpenUpload`. The first design decided on the node, and would have broken forwarded writes: their forwarder alone answers the opening, so the other members would have missed
the skipped chunks. The flag also keeps the state of a failed attempt in the client, and leaves clients of 0.3.0 as they were.

An upload that opens after another has committed is told that all is staged, and its commit verifies that copy. `UploadWindow.isShared` tells a gateway that no replica has seen all of its client's bytes, so that
it hashes them itself.

**Only uploads to one namespace share a file.** At first all did. A gateway commits before it hashes, so wrong content that had skipped another namespace's right chunks was refused with `DIGEST_MISMATCH`,
and yet left a claim, which kept the blob and counted toward the quota. Refusing the commit of a file with other contributors would instead have made any two concurrent gateway uploads start again.
Within one namespace, two uploads that were wrong in different chunks could still assemble the right blob, so a write now [hashes its content before such a commit](bugs/wrong-upload-gains-claim.md).

## Effect

`SharedUploadTest` starts 30 uploads of 20 MiB, 5 ms apart, on simulated time. A replica never has more than one file, and receives under half of the 600 chunks. Uploads that run level with the first still send their chunks.
The time on real processes was not measured.

`UploadFlowControlTest` used one content for 60 uploads, which now end together. Its clients therefore do not ask for sharing.
