# A mirror that outlasted the target's retention reported success

**Found by** an independent model-run test of the tools.

**Symptom.** A run of 30 s into a retention of 8 s exited with 0, and 147 to 183 of its 300 blobs read as "not found".

**Cause.** Each blob was checked or written once, and the target's cutoff was never read. `renew` did the same.

**Fix.** Both fail if the cutoff has passed the generation of their first answer, or the namespace was replaced.

**Rejected.** Renewing during the run needs a second listing for each half of the retention. The next run would outlast the retention too, so the operator has to lengthen it anyway.

**Test.** `BulkCommandTest.mirrorFailsIfItsFirstCopiesHaveEnded` and `renewalFailsIfItsFirstClaimsHaveEnded`, and the case of this name.
