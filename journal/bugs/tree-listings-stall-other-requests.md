# Abandoned listings of a large directory stalled other requests

**Found by** an independent model-run test of the gateway.

**Symptom.** 300 clients asked for a listing of 150,000 files and left. For 40 s, the placement, checks and other trees got no answer.

**Cause.** Each request formatted the whole listing on a shared worker, only for its `Content-Length`, whether or not its client was still there.

**Fix.** The rows' length is computed once for each cached directory and format. Every handler's step on a worker is skipped once its exchange has ended.

**Test.** `TreeHandlerTest.furtherListingsFormatEachRowOnlyToSendIt`, and `bin/reproduce tree-listings-stall-other-requests`.
