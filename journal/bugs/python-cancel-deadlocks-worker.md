# Cancelling a Python call deadlocked a worker, and the call with it

- **Found by** an independent model-run test of the Python client, after a CI run had hung for 30 minutes in `test_workers_end_with_their_parent`.
- **Symptom.** After Ctrl-C in `put_files`, one worker slept for ever and the call waited for it, in 9 of 69 interrupts on a busy machine.
- **Cause.** A worker was cancelled by a signal that raised `KeyboardInterrupt` between any two bytecodes. Inside `ThreadPoolExecutor.submit` or `wait`, that leaves a lock held. The application's own Ctrl-C reached the same code in the parent.
- **Fix.** A worker is cancelled through the flag that `check_cancellation` reads, now also for each hashed chunk and in nested calls. It exits 15 s later at the latest, and the parent then kills it.
  The caller of `map_in_parallel` uses only locks and a queue that are implemented in C.
- **Cost.** A worker that waits for a silent node for those 15 s leaves its temporary files to the next restore.
- **Test.** `python/tests/test_tasks.py` raises the interrupt before each bytecode of the caller in turn, and closes a stopped worker.
