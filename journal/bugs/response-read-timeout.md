# Commands hung when a node fell silent during a response

- **Found by** an independent test of backup, export and load.
- **Symptom.** `backup create` never ended after a node was paused, and its lock failed every later backup.
- **Cause.** The JDK's request timeout ends with the response's headers.
- **Fix.** `TimeoutBodySubscriber` applies the request's timeout to each read of every body.
- **Test.** `ApiClientTimeoutTest`.
