# A truncated feed looked complete over HTTP/1.0

An independent test expired a feed's cursor during an HTTP/1.0 response, and got 10,240 of 60,000 lines without an error. That
version ends a body by closing the connection, and a failure closed it in the same way.

Until such a body is complete, every close is now a TCP reset.

Test: `HttpServerTest.resetsConnectionOnlyIfStreamWithoutChunksFails`.
