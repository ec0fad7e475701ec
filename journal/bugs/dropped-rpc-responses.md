# A full connection dropped answers to forwarded requests

An independent test of the HTTP API locked ten documents of 16 MiB through a node that did not lead them. Each answer carried the body, which
HTTP does not use. With 64 MiB unsent, the leader dropped further answers, so locks and unrelated small writes got 504 after 60 s.

A forwarded lock now returns no body. An answer of up to 128 KiB waits for room. A larger one is replaced by a failure, so its caller
retries without waiting for a timeout.

Test: `ClusterRpcTest.answersEveryCallWhileLargeResponsesFillTheConnection`.
