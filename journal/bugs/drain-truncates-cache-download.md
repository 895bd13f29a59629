# A drain cut off the download of a cache entry

- **Found by** an independent model-run test of recorded requests under faults.
- **Symptom.** A slow download ended after 2.9 or 8.7 of 33.6 MB while its three replicas were drained.
- **Cause.** `EntryReader` asked only the nodes of its lookup, which delete an entry once they have handed it over.
- **Fix.** When those miss, it asks the present holders for the same write. That costs nothing otherwise.
- **Test.** `EntryReplicationTest.completesADownloadWhoseReplicasHaveHandedTheEntryOver`.
