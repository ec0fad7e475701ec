# A rolled-back node received newer formats

- **Found by** an independent test of the operator's tools.
- **Symptom.** One node activated cluster version 3 and was paused. Another was rolled back to 0.2.0. When the first resumed, the old node stored entries that it could not read, and stopped.
- **Cause.** Only the handshake compared a peer's version with the active one.
- **Fix.** A connection closes instead of sending to such a peer, whose next handshake is refused.
- **Test.** `PeerVersionTest`.
