# A limited token evicted every other namespace's cache entries

- **Found by** an independent model-run test of limited tokens.
- **Symptom.** 100 action results of 1 MiB, in a namespace with a quota of 1 MiB, turned all 100 entries of the others into misses.
- **Cause.** The namespace was only hashed into the key, so a node had one order of eviction and no usage by namespace.
- **Fix.** From version 5, the header and the file name have the namespace. `NamespaceShares` limits one with a quota in bytes and entries, and its writes evict only its own entries. A reservation lets it write to a full cache.
- **Other options,** not built. Refusing results while the blobs exceed the quota stops nothing below it. A maximum without a reservation still evicts that much of the others from a full cache. Without a maximum, the first namespace keeps all free space.
- **Cost.** Up to an eighth of the cache is reserved once a namespace has a quota. With Q of them, each gets at most 1/(Q+1). A write takes time in proportion to the namespaces with a quota or entries; that was not measured. Nothing is isolated before `upgrade commit 5`.
- **Test.** `EntryStoreTest.evictsOnlyTheOwnEntriesOfANamespaceWithAQuota`; `bin/reproduce limited-token-evicts-cache-entries`.
