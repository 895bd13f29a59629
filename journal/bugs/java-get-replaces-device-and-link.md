# `get(digest, Path)` replaced a device node or a link

**Found by** an independent model-run test of the clients.

**Symptom.** As root, a download to a device replaced it with a regular file. A link was replaced too, and its target kept the old content.

**Cause.** The library renamed its temporary file over any entry. Only the command line resolved links.

**Fix.** The library resolves them with the same code, and refuses what is then no regular file.

**Test.** `EpochstoreClientTest.downloadReplacesNeitherALinkNorASpecialFile`, and `bin/reproduce java-get-replaces-device-and-link`.
