package io.twinsite.raft.link;

import io.twinsite.model.ByteReader;
import io.twinsite.model.FragmentAssembler;
import io.twinsite.model.MalformedDataException;

/**
 * Joins the fragments of one peer's large frame bodies. Without fragments, a large entry on a slow link would cause an
 * inactivity timeout. A body with a lost or reordered fragment is dropped, like a lost frame.
 */
public final class FrameBodyReader {
    private static final int MAX_BODY_BYTES = 512 << 20;

    private final FragmentAssembler assembler = new FragmentAssembler();
    private long senderNonce;
    private long expectedSequence;

    /** Returns the body that {@code fragment} completes, or an empty one. */
    public ByteReader assembleBody(FrameHeader header, ByteReader fragment) {
        if (header.hasWholeBody()) {
            if (header.sequence() >= expectedSequence || header.senderNonce() != senderNonce) {
                assembler.clear();
            }
            return fragment;
        }
        if (header.fragmentOffset() > MAX_BODY_BYTES) {
            throw new MalformedDataException("fragmentOffset must be at most %d: fragmentOffset=%d"
                    .formatted(MAX_BODY_BYTES, header.fragmentOffset()));
        }
        boolean isFirstFragment = header.fragmentOffset() == 0;
        if (isFirstFragment) {
            assembler.clear();
            senderNonce = header.senderNonce();
            expectedSequence = header.sequence();
        }
        boolean isInOrder = header.senderNonce() == senderNonce && header.sequence() == expectedSequence;
        if (isInOrder && (isFirstFragment || assembler.hasFragments())) {
            expectedSequence++;
            // The frame's buffer is valid only during this call.
            byte[] bytes = fragment.readRaw(fragment.getRemainingBytes());
            assembler.addFragment(bytes, 0, bytes.length);
            if (header.isLastFragment()) {
                return new ByteReader(assembler.takePayload());
            }
        }
        return new ByteReader(new byte[0]);
    }
}
