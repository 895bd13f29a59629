# 600 reads of one small tree exhausted the heap

**Found by** an independent model-run test of the gateway.

**Symptom.** A directory of 160 KB had a chain of 40 links with targets of 4 KB. One lookup on each of 600 connections made the node exit with `OutOfMemoryError`.

**Cause.** Each target was split into a queue of strings: about 4 MB for a request, charged to no budget.

**Fix.** The unresolved path is one string with an index. It is limited to 16,384 characters, and charged to the exchange.

**Test.** `TreeHandlerTest.refusesLinksThatExpandThePathWithoutBound`, and `bin/reproduce tree-links-exhaust-heap`.
