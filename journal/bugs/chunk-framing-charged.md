# Chunked uploads were closed without an answer

- **Found by** an independent test of the fix for [anonymous clients](anonymous-client-memory.md), before its release.
- **Symptom.** 63 of 600 connections that uploaded many small chunks were closed, nine of them after their write had landed.
- **Cause.** Chunk framing counted as an incomplete request head, and the pool was tested after the request had started.
- **Fix.** An authenticated connection is not charged for the rest of a read that ends a message, and a request that the pool cannot cover gets 503 before it starts.
- **Test.** `HttpAdmissionTest.keepsAuthenticatedConnectionsWhoseBodiesHaveManyChunks`.
