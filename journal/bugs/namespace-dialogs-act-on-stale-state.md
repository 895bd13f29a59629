# Confirmed changes of a namespace acted on another state than they had shown

- **Found by** an independent model-run test of the dashboard.
- **Symptom.** An open Delete said "0 blobs", and deleted a new namespace of that name with 20. An open Edit overwrote a quota, cancelled a pending retention or shortened one without a word. An outage left old limits on the page, and a failed dry run a disabled button. The command line's question had the first faults too.
- **Cause.** The dry run ran once, and the request had only the name.
- **Fix.** A confirmation reads the epoch, the namespace and a new dry run, compares them with what was shown, and submits with that `expected_epoch`. After `EPOCH_MISMATCH` it repeats all that, up to 100 times. The dialog now names the replaced limits, a cancelled retention, a quota below the usage, and the end of Git LFS objects.
- **Other options.** The epoch of the shown dry run would fail after every tick. Equal counts would make a namespace in use impossible to change, so 10% of growth is covered.
- **What failed.** The first version took the epoch from the list of namespaces, which has none, so the page sent no precondition. Its test passed, since it made an unrelated change. It now changes the namespace between the dry run and the submission.
- **Cost.** Three more requests for each attempt. If epochs are always shorter than an attempt, the change fails; `--yes` has no such precondition.
- **Test.** `NamespaceDialogTest` and `NamespaceCommandsTest.asksAgainIfTheNamespaceHasChangedDuringTheQuestion`.
