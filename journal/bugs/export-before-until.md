# A purge removed records that its export lacked

- **Found by** an independent test of the operator's tools.
- **Symptom.** An export and a purge had the present time as `until`, as the runbook advises. One site's clocks were 4 s behind, so it dated ten later records before that time. The export was `complete` without them, and the purge removed them.
- **Cause.** The export did not compare `until` with the sites' times.
- **Fix.** It waits until both sites' times are past an RFC 3339 `until` by the skew bound and 1 s, or the local one by twice the bound if the other is unknown. A margin of only 1 s lost 14 records in a second test, in which one node's clock was 4 s behind its site's. If that would take over 15 s, the export is incomplete. The purge cannot make this check, because it does not know when the export ran.
- **Test.** `ConflictApiIT.exportIsCompleteOnlyOnceUntilHasPassed`.
