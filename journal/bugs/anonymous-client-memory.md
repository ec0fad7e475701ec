# Clients without credentials exhausted a node's memory

- **Found by** independent tests of the HTTP API and the KV port.
- **Symptom.** 9,500 HTTP connections with one long request line each ended a node. 16 KV connections that pipelined `GET_ERROR_MAP` and read nothing used up its direct memory.
- **Cause.** Request lines, headers and pipelined messages were in no budget, and control responses were reserved beyond its limits.
- **Fix.** `ConnectionLimiter` gives them a pool of a sixteenth of the heap, and closes the oldest anonymous user of it first. If authenticated connections fill the pool, their next large request head gets 503. An anonymous KV connection may have 32 KiB of unread responses. The estimate costs one pass over each request's headers.
- **Test.** `HttpAdmissionTest.closesOldestAnonymousConnectionsWithLongRequestLines` and `KvAdmissionTest.anonymousClientThatReadsNoResponseTakesNothingFromBodyPool`.
