# An upload with wrong content was confirmed, or left a claim

**Found by** reading the rules for [shared uploads](../shared-uploads.md).

**Symptom.** One upload stages the right first chunk and stalls. A second one, whose first chunk is wrong, continues the same file. The Java client reported it as saved. A gateway answered `DIGEST_MISMATCH`,
but had stored the blob with a claim. Likewise, a gateway's wrong upload of a stored blob renewed the claim.

**Cause.** The commit came first, and the hash afterwards or never.

**Fix.** A write commits an upload only after a replica has seen all of its own content, or after it has hashed that itself. A commit for unverified content changes no claim: the replica answers `HASH_NEEDED`
where it would renew one. `CONTENT_NEEDED` would have sent the content again, and reported the duplicate as new.

**Cost.** A gateway hashes before the commit instead of after it, and twice if it also spools. The Java client hashes a shared upload whose digest the caller has supplied.
It still reads no content for a blob that the replicas have, as `put` documents.

**Tests.** `SharedUploadTest.refusesAWrongUploadThatCompletesTheRightChunksOfAnother`, and in `UploadTest`, `wrongContentStoresNothingWithTheChunksOfAnotherUpload` and `onlyRightContentRenewsAClaim`.
