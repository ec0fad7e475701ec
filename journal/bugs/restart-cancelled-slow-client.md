# A restart cancelled the calls of a slow client

- **Found by** an independent test of the SDKs.
- **Symptom.** A node got SIGTERM while a Java SDK application downloaded 16 MiB from it at 1 MB/s. 53 of 60 increments on that connection committed, but threw `RequestCanceledException`.
- **Cause.** The exit waited for unsent responses, but the node left the cluster map 2 s after its shards had answered, and the SDK then closes the connection. Neither counted the megabytes in the socket's buffer.
- **Fix.** The handover lease is renewed while a KV connection has unsent responses. After a large or blocked response, that lasts until the client has acknowledged every segment, or has been silent for 10 s.
- **Cost.** One system call per large response, and one per 100 ms until it has arrived. A drained node stays in the map for as long.
- **Test.** `HandoverTest.retainsDrainedNodeInClusterMapUntilItsResponsesAreSent` and `ResponseWriterTest.reportsLargeResponseUntilClientHasAcknowledgedIt`. On real processes with that rate, all 60 increments now succeed.
