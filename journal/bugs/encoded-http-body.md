# A compressed HTTP body was stored as the document

- **Found by** an independent review of the HTTP API, and confirmed on real processes.
- **Symptom.** A `PUT` with `Content-Encoding: gzip` or `Transfer-Encoding: gzip, chunked` got 200, and reads returned the compressed bytes without either header.
- **Cause.** Both codings were ignored.
- **Fix.** Every request other than a read gets 400 for a coding other than `identity` and `chunked`. RFC 9110 suggests 415, but that needs a problem code that existing clients do not know.
- **Test.** `HttpServerTest.answersBadRequestWithProblem` and `acceptsOnlyChunkedTransferCoding`.
