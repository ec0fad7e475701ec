# Attribute names that were not UTF-8 became one name

- **Found by** an independent test of the HTTP API.
- **Symptom.** Writes to the attributes `st%FCck` and `st%F6ck` both succeeded, and the second replaced the first.
- **Cause.** Text parameters were decoded with replacement characters.
- **Fix.** Every text parameter that is not UTF-8 gets 400. Keys remain bytes.
- **Test.** `HttpServerTest.answersBadRequestWithProblem`.
