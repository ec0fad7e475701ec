# A restore or purge answered 503 after taking effect

An independent test of the HTTP API filled a node's buffers with slow uploads. A conflict restore then replaced the document
and got 503, because its response, with the only copy of the replaced body, did not fit. A purge that reached one of two
sites got 503 too.

The successful response to a write is now always sent. A restore reserves the replaced body's size before it writes, so those
responses stay bounded. A partial purge gets 504 `ambiguous`, as does a replication or site command that only some partitions took.

Tests: `HttpServerTest.neverAnswersCompletedWriteAsOverloaded`, `ConflictApiIT.partialPurgeIsAmbiguous`.
