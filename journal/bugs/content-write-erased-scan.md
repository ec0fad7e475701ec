# A load erased a lock holder's write

An independent test of the HTTP API ran `load --overwrite` on a locked document. `PUT .../content` read the document to name the
attributes to remove, wrote with that CAS, and retried after the mismatch that the holder's write caused. The holder's body was then nowhere.

The endpoint now sends one write with the request's own condition, so it loses to the holder and is logged. From cluster version 3
that write clears the user attributes itself. Before that it removes them by name, so an attribute that is added meanwhile stays.

Tests: `DocumentApiIT.queuedContentWriteLosesToLockHolder`, and `SET_CONTENT` in `QueuedWriteOutcomeTest`.
