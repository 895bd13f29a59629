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
