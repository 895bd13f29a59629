# The question before a deletion never came during a drain

**Found by** an independent model-run test of the fixes to quotas.

**Symptom.** On a terminal, `namespace delete` printed nothing for 45 s. The dashboard had the same logic. No release had this.

**Cause.** The dry run waits 3 s for reports, and required an epoch from before that.

**Fix.** It runs without an epoch, between two equal definitions of the namespace. Only the last read and the submission share an epoch.

**Test.** The case of this name, which CI runs.
