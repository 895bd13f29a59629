# A large backup did not reread a modified only copy

**Found by** an independent model-run test of the last fixes.

**Symptom.** Among 36,000 files, a truncated one whose blob the source no longer had gave exit code 0, and no file was counted as unread.

**Cause.** The [check of such files](mirror-verify-skips-only-copies.md) ignored their modification time.

**Fix.** It uses that time, and counts the files that it skips.

**Test.** The case of this name, which CI runs.
