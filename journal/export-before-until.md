# A purge removed records that its export lacked

- **Found by** an independent test of the operator's tools.
- **Symptom.** An export and a purge had the present time as `until`, as the runbook advises. One site's clocks were 4 s behind, so it dated ten later records before that time. The export was `complete` without them, and the purge removed them.
- **Cause.** The export did not compare `until` with the sites' times.
- **Fix.** It waits until both sites' times are 1 s past an RFC 3339 `until`, or the local one by the skew bound if the other is unknown. If that would take over 15 s, the export is incomplete. The purge cannot make this check, because it does not know when the export ran.
- **Test.** `ConflictApiIT.exportIsCompleteOnlyOnceUntilHasPassed`.
