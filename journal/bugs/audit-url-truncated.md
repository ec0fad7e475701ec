# The audit log cut an accepted request's URL

- **Found by** an independent test of the fix for [unaudited denials](unaudited-denials.md), before its release.
- **Symptom.** A padded purge was logged without its parameters.
- **Cause.** The length limit for denials applied to every line.
- **Fix.** It applies only to denials, and marks the cut.
- **Test.** `HttpAdmissionTest.auditsWholeUrlOfAcceptedRequest`.
