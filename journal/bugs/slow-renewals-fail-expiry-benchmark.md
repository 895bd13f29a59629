# The benchmark reported blobs as lost that it had let expire

- **Found by** an independent model-run test of the benchmark.
- **Symptom.** `expiry.json` at 80,000 ops/s reported 4,439 lost blobs. Shrinking its preload had hidden that.
- **Cause.** Each instance ran one renewal of 256 blobs at a time, which waits for an fsync, and nothing noticed a late one.
- **Fix.** It runs 16. `RenewalLog` ends the run as invalid if blobs are missing after a retention without a renewal; before that, they still count as lost. The preload is 100,000 again.
- **Test.** `LoadChecksTest.blamesTheStoreForAMissingBlobOnlyIfItWasRenewedInTime`; `bin/reproduce slow-renewals-fail-expiry-benchmark`.
