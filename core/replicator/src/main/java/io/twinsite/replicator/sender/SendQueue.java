package io.twinsite.replicator.sender;

import io.twinsite.replicator.link.Link;
import java.util.ArrayDeque;

/** Shares one link between sessions in round-robin order. Losers' bodies get what current data leaves (rule 9). */
final class SendQueue {
    /** Bounds the time that one frame takes on the shard's thread when elision makes many entries fit in it. */
    private static final int MAX_ENTRIES_PER_FRAME = 2048;

    /** Losers are scattered over the log, so each body may cost a read from the disk. */
    private static final int MAX_BODY_READS_PER_FRAME = 16;

    /** The {@link SenderContext#tickCount} from which a session may start a large message on this link. */
    long nextLargeMessageTick;

    private final Link link;
    private final ArrayDeque<OutboundSession> dataSessions = new ArrayDeque<>();
    private final ArrayDeque<OutboundSession> bodySessions = new ArrayDeque<>();

    SendQueue(Link link) {
        this.link = link;
    }

    Link getLink() {
        return link;
    }

    boolean isEmpty() {
        return dataSessions.isEmpty() && bodySessions.isEmpty();
    }

    boolean isReadingRange() {
        return !dataSessions.isEmpty() && dataSessions.getFirst().isReadingRange();
    }

    /** Enqueues {@code session} if it has something to send. */
    void scheduleSession(OutboundSession session) {
        if (!session.queuedForData && session.canSendData()) {
            session.queuedForData = true;
            addSession(dataSessions, session);
        }
        if (!session.queuedForBodies && session.canSendBodies()) {
            session.queuedForBodies = true;
            addSession(bodySessions, session);
        }
    }

    // A session whose load has ended goes first, because a whole round on a slow link would outlast the loaded entries.
    private static void addSession(ArrayDeque<OutboundSession> sessions, OutboundSession session) {
        if (!session.missedTurn || sessions.isEmpty()) {
            sessions.addLast(session);
            return;
        }
        // The first session may be within a range.
        OutboundSession first = sessions.removeFirst();
        sessions.addFirst(session);
        sessions.addFirst(first);
    }

    /** Adds data to the link's next frame until its payload reaches {@code limitBytes}, or a range needs another page. */
    void fillFrame(int limitBytes) {
        int entryCount = 0;
        int remainingReadCount = MAX_BODY_READS_PER_FRAME;
        while (!isEmpty()
                && link.getPayloadBytes() < limitBytes
                && entryCount < MAX_ENTRIES_PER_FRAME
                && remainingReadCount > 0) {
            OutboundSession session;
            if (dataSessions.isEmpty()) {
                session = bodySessions.removeFirst();
                session.queuedForBodies = false;
                remainingReadCount -= session.canSendBodies() ? session.sendBodies(remainingReadCount) : 0;
            } else {
                session = dataSessions.removeFirst();
                session.queuedForData = false;
                entryCount += session.canSendData() ? session.sendData() : 0;
            }
            // Interleaved ranges would all be in memory at both sites, and would complete in one burst.
            if ((session.isReadingRange() || session.isSendingRange())
                    && !session.queuedForData
                    && session.canSendData()) {
                session.queuedForData = true;
                dataSessions.addFirst(session);
            }
            scheduleSession(session);
            // A refused message took time to read and adds nothing to the frame.
            if (isReadingRange() || session.wasRefused) {
                session.wasRefused = false;
                return;
            }
        }
    }
}
