package io.twinsite.replicator.sender;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Site;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.PayloadEncoder;

/** Divides a large message into fragments, so that other partitions' messages can pass between them. */
final class FragmentedMessage {
    static final int FRAGMENT_BYTES = 64 << 10;

    private final int partition;
    private final ByteReader payload;
    private final boolean compressible;

    FragmentedMessage(Site localSite, Message.ToTarget message) {
        var encoder = new PayloadEncoder(localSite);
        encoder.addMessage(message);
        this.partition = message.partition();
        this.payload = encoder.openPayload();
        this.compressible = encoder.isMostlyCompressible();
    }

    Message.Fragment takeFragment() {
        byte[] bytes = payload.readRaw(Math.min(payload.getRemainingBytes(), FRAGMENT_BYTES));
        return new Message.Fragment(partition, !payload.hasRemaining(), compressible, bytes);
    }
}
