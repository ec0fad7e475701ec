package io.twinsite.replicator.sender;

import io.twinsite.model.ByteReader;
import io.twinsite.model.FragmentSplitter;
import io.twinsite.model.Site;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.PayloadEncoder;

/** Divides a large message into fragments, so that other partitions' messages can pass between them. */
final class FragmentedMessage {
    static final int FRAGMENT_BYTES = 64 << 10;

    private final int partition;
    private final ByteReader payload;
    private final FragmentSplitter splitter = new FragmentSplitter(FRAGMENT_BYTES);
    private final boolean compressible;

    FragmentedMessage(Site localSite, Message.ToTarget message) {
        var encoder = new PayloadEncoder(localSite);
        encoder.addMessage(message);
        this.partition = message.partition();
        this.payload = encoder.openPayload();
        this.compressible = encoder.isMostlyCompressible();
        splitter.startPayload(payload.getRemainingBytes());
    }

    Message.Fragment takeFragment() {
        var fragment = new Message.Fragment(
                partition, splitter.isLastFragment(), compressible, payload.readRaw(splitter.getLength()));
        splitter.selectNextFragment();
        return fragment;
    }
}
