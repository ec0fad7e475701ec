# A peer connection that closed at once logged an exception

- **Found by** an independent test under faults, once. It repeated in one of three runs of thousands of connections that closed right after their preamble.
- **Symptom.** `PeerAcceptor` logged a `NoSuchElementException`. The node stayed healthy.
- **Cause.** The connection closed between its registration with another event loop and that registration's listener, which then removed a handler that was already gone.
- **Fix.** The listener ignores a closed connection.
- **Test.** `PeerAcceptorTest`.
