# Git LFS lost the objects of HEAD under a retention

**Found by** an independent model-run test of the connectors.

**Symptom.** Pushes to a namespace with a retention succeeded. One retention later, the current commit could not be cloned.

**Cause.** Git LFS sends only the objects of new commits, and a download renews nothing. The batch API accepted any namespace.

**Fix.** An upload batch still renews and confirms stored objects, but gives each new one an error that Git LFS prints. The commands that shorten a retention or sweep say that they end such objects.

**Rejected.** Renewing at each download: a repository that no one clones for a while would still lose objects.

**Test.** `LfsBatchHandlerTest.refusesNewObjectsUnderARetentionButConfirmsStoredOnes`. `bin/reproduce lfs-objects-expire-under-retention` required every push to succeed; it now also passes if the first is refused with its cause and leaves the remote unchanged.
