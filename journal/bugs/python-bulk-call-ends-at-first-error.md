# One blob's error cancelled the rest of a Python call

- **Found by** an independent model-run review, by reading.
- **Symptom.** One unavailable batch of `check_blobs` cancelled the renewal of the others, and one absent blob ended `get_tree`.
- **Cause.** The first exception cancelled all threads and workers.
- **Fix.** The batch counts as undecided, and a restore completes the other files before it raises. Both still end at once if no node answers, or after 4 unavailable requests in a row for each thread.
- **Test.** `test_failed_batch_of_a_check_cancels_no_other` and `test_restore_continues_after_absent_blobs`.
