# A removal made forwarded writes ambiguous

- **Found by** an independent test of the clients.
- **Symptom.** HTTP writes that the removed node had forwarded, and that waited behind a lock, got no definite answer.
- **Cause.** A removed node gets no more announcements, and took the leaders for deposed.
- **Fix.** Before it gives up on a write, the forwarding node pings the leader, and keeps waiting if that answers. A write to a paused leader is therefore reported as ambiguous up to 0.5 s later.
- **Test.** `NodeRemovalIT`.
