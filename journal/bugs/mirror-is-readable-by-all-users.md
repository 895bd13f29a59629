# A mirror on a mounted disk was readable by every local user

**Found by** an independent model-run test of credentials and defaults.

**Symptom.** In an existing directory, a user without a token read all 20 blobs.

**Cause.** Only a root that the command created was restricted. All below it had the umask's modes.

**Fix.** Files are created with mode 0600, and subdirectories with 0700. A backup also restricts each subdirectory that all users can enter, as 0.4.0 left them.

**Cost.** A program that copies the backup must run as its owner.

**Tests.** `MirrorTest.directoryOfRelease4RestoresAndBecomesPrivateWithTheNextBackup`, and the reproduction.
