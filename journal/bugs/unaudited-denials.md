# Some denied requests left no audit line

- **Found by** an independent test of the HTTP API.
- **Symptom.** A purge with a wrong password or a foreign origin was not logged.
- **Cause.** Only the check of the role logged its denial.
- **Fix.** Every denial of an administrative request is logged. A name that is no user is omitted, because it may be a mistyped password.
- **Test.** `HttpAdmissionTest.auditsEveryDenial`.
