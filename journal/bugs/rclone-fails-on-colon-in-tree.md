# rclone could not copy a name with a colon

**Found by** an independent model-run test of the connectors.

**Symptom.** `rclone copy` got 400 for `render-17:05.log` at the top of the copied directory.

**Cause.** It requests such a name as `./NAME`, and the handler refused the segment `.`.

**Fix.** The handler ignores that segment, as `TreePath.parse` does. That alone made rclone omit the files of such a directory without an error, since their links did not resolve below the requested path. So the links of such a listing repeat the dot, encoded.

**Test.** Two tests in `TreeHandlerTest`, and `bin/reproduce rclone-fails-on-colon-in-tree`.
