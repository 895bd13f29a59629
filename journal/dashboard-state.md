# What the dashboard may claim

## A declared loss could never be confirmed

The page sent the dry run's `epoch` as `expected_epoch`. That field is the epoch which the operation would create, so the
ledger always refused. No browser test had confirmed this action; `ActionsDashboardTest` now confirms each one.

| Option | Result |
|---|---|
| Send the cluster's epoch from before the dry run | Works on an idle cluster. A loss is declared during a repair, whose epochs come faster than a person reads |
| Send no condition | The loss may have grown while the dialog was open |
| Repeat the dry run at the confirmation, and ask again if it affects more partitions | Chosen. The remaining window is one request, and the ledger still refuses a node that responds with its data |

Reading the other actions found two more faults. The page offered no declaration for a node that is up on an empty disk, and it
offered to cancel a declaration, which the ledger never accepts.

## "Healthy" outlived the member

The page kept its last answer on the screen, and learned of a paused member only from the request's timeout of 20 s.

| Option | Result |
|---|---|
| A short request timeout | A slow member would show nothing at all, and a page that wakes from sleep would show old figures until its next request fails |
| Dim the old figures under a banner | The previous design. The tab's title and "Safe to stop: Yes" still read as facts |
| Each answer expires, counted from its request, and its figures become "Unknown" | Chosen |

An answer lasts for its poll interval and 3 s more. The four documents expire separately, and all of them with the cluster's
status, because the members and a long node list are polled less often. Before, one successful poll also hid the banner of
another that was failing.

## What a click may affect

| Problem | Options | Chosen, and why |
|---|---|---|
| The `admin-read` token saw enabled actions | Probe with an invalid change and read the 403; a field in `/v1/cluster`; a route | `GET /v1/token`. It needs no ledger state, so a sign-in works on a stale member |
| A filter hid selected nodes | Drop them from the selection; act on the visible ones; name them | Name them in the bar and the dialog. Collecting nodes over several searches is what the filter is for |
| Escape during a submission hid its failure | Reopen the dialog on a failure; keep it open | Keep it open. The dialog cannot be reopened once the user has begun another action. Chromium closes a dialog at the second Escape whatever the page does, so the page reopens it on `close` too |
| One tile stood for four stages of a maintenance | The node's state; whether it is safe to stop and silent | The latter. A stopped node is gray only while it is safe to stop, so one whose copies are needed again turns red |

## The plot showed 6 of 15 writes a second

Each node's rate over 2 to 2.5 s was rounded before the sum, so one write became 0. The API's integers are released, so the
rates stay fractions inside the ledger and are rounded in JSON. Carrying each node's remainder would have been unbiased, but noisy.
