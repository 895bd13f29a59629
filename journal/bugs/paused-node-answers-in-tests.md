# A node still answered right after SIGSTOP

- **Found by** a CI run, in which `test_paused_replica_costs_only_time` failed, and an independent model-run review of the tests.
- **Cause.** SIGSTOP wakes one thread, and the others run until that one has got a CPU. In the review, a process with two threads answered 76 of 300 requests that followed the signal on a busy machine.
  The log of the CI run was not available, so a cluster that had not recovered from the previous test remains a second candidate.
- **Fix.** `cluster pause`, the Python tests, the black-box check and the reproductions' support wait until no thread of the process can run. Each Python fault test starts on a settled cluster, and shows that its paused node was contacted.
  Tests that count requests omit the failed ones, since their repeat is legitimate, and each wait has a timeout.
- **Three sleeps** of 3 s in the Java tests are conditions now. Two wait until sync has pulled a blob's log entries, which later blobs of its partition show. The third waits for the time in the checkpoint.
