# A large skew bound made conflict exports incomplete

- **Found by** an independent review of the operator's tools, and confirmed on real processes.
- **Symptom.** With a `clock_skew_bound` of 25 s, `conflicts export` with the present time as `--until` exited with 1. It reported itself as incomplete, so nothing was lost.
- **Cause.** The export [must wait for the bound](export-before-until.md), or twice that, but waited at most 15 s.
- **Fix.** It waits up to twice the bound plus 5 s, if that is more. It sends padding meanwhile, so that the client's read does not time out.
- **Test.** `LargeSkewBoundIT`.
