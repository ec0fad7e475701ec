# `status` hid node states and raised false alerts

- **Found by** runs with degraded nodes.
- **Symptom.** Unhealthy and drained nodes were "up". While leaderships moved, `status --check` failed with `partition_leaderless` or `link_stalled`.
- **Cause.** A node's row used only its own resource report. The nodes' reports are not simultaneous, so a partition in transfer had no leader in any of them, and its streams had no session.
- **Fix.** The row includes the member state and the health verdict. If all nodes answered and only elections explain the missing leaders, the site is asked again after 300 ms, and a local or remote leader is missing only if it was both times.
- **Tests.** `StatusPrinterTest`, `AlertRulesTest`.
