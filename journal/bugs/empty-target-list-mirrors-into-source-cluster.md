# A list of only a comma counted as an absent option

**Found by** an independent model-run test of the tools.

**Symptom.** `mirror --target-seed "$A,$B"` with both variables unset copied into the source's own cluster, with exit code 0. `--url ,` chose the local cluster. Likewise, `echo $ROOTS | epochstore renew -` renewed only the first digest.

**Cause.** `String.split` drops trailing empty elements. A line's second word was taken for a file name.

**Fix.** A text of only commas stays one element, which every option refuses. A line with two digests that one space separates is refused.

**Test.** `ParsersTest.listOfOnlyCommasIsNotEmpty`, `DigestListTest.refusesSeveralDigestsOnALine`, and the case of this name.
