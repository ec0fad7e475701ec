# A stopping node left accepted requests unanswered

- **Found by** independent tests of recorded histories and the SDKs.
- **Symptom.** A write that arrived on an idle connection 24 s after SIGTERM landed after the exit. A slow KV client's responses were cut off.
- **Cause.** Idle HTTP connections accepted a request at any time, and the exit did not wait for KV sockets.
- **Fix.** From 5 s after the signal, HTTP requests get 503. The exit waits for unsent KV responses, so a client that reads nothing delays it by up to 50 s.
- **Test.** `OpenRequestsTest` and `ResponseWriterTest.reportsResponseUntilSocketHasTakenIt`.
