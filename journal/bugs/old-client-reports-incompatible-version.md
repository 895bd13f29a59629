# A 0.3.0 client got `INCOMPATIBLE_VERSION` for a purge or a full quota

**Found by** an independent model-run test of upgrades.

**Symptom.** Its other writes succeeded, so the code named the wrong cause.

**Cause.** A server replaces a failure that its caller's version cannot encode.

**Fix.** Such jars are now refused at the handshake, with the upgrade step. Every error code exists in version 4, so a jar of 0.4.0 gets each refusal as it is.

**Test.** `ErrorCodeTest` fails as soon as a code is newer than the oldest supported client. `bin/reproduce old-client-reports-incompatible-version` runs the jar of the previous release.
