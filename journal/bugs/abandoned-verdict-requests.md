# Abandoned verdict requests stalled a node's writes

- **Found by** an independent test of the HTTP API during a link outage.
- **Symptom.** Clients asked for verdicts with `wait=2m` and disconnected after 2 s. A minute later, writes at that node got no answer in 10 s. Likewise, a thousand abandoned reads of 20 MiB delayed other large reads by 42 s.
- **Cause.** A handler kept polling, or kept its position in a queue, after its connection had closed, so the connection limit did not bound the handlers.
- **Fix.** The handler of a `GET` ends at its next sleep, or when it leaves a queue, once the client has gone. Other methods run on, because they may be partly done.
- **Test.** `HttpServerTest`.
