package io.twinsite.tools.load;

import io.twinsite.protocol.kv.KvFrame;

/**
 * What a linearizable read shows of one key.
 *
 * @param cas {@link KvFrame#LOCKED_CAS} while the document is locked
 * @param localWriteTimestamp this site's entry of the version vector. It rises with each write or delete at this site,
 *     and with no import or replicated write
 */
record DocumentState(Presence presence, long cas, long localWriteTimestamp, long queuedWriteCount) {
    static final DocumentState ABSENT = new DocumentState(Presence.ABSENT, 0, 0, 0);
    static final DocumentState LOST = new DocumentState(Presence.LOST, 0, 0, 0);

    enum Presence {
        /** Includes a tombstone. */
        ABSENT,
        LIVE,
        /** No intact copy is reachable, so the other components are unknown. */
        LOST
    }

    boolean isLocked() {
        return cas == KvFrame.LOCKED_CAS;
    }
}
