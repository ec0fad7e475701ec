package io.twinsite.raft.link;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments of one peer's large frame bodies. Without fragments, a large entry on a slow link would look like
 * silence. A body with a lost or reordered fragment is dropped, like a lost frame.
 */
public final class FragmentAssembler {
    private static final int MAX_BODY_BYTES = 512 << 20;

    private @Nullable List<byte[]> body;
    private long senderNonce;
    private long expectedSequence;

    /** Returns the body that {@code fragment} completes, or an empty one. */
    public ByteReader assembleBody(FrameHeader header, ByteReader fragment) {
        if (header.hasWholeBody()) {
            if (header.sequence() >= expectedSequence || header.senderNonce() != senderNonce) {
                body = null;
            }
            return fragment;
        }
        if (header.fragmentOffset() > MAX_BODY_BYTES) {
            throw new MalformedDataException("fragmentOffset must be at most %d: fragmentOffset=%d"
                    .formatted(MAX_BODY_BYTES, header.fragmentOffset()));
        }
        if (header.fragmentOffset() == 0) {
            body = new ArrayList<>();
            senderNonce = header.senderNonce();
            expectedSequence = header.sequence();
        }
        List<byte[]> partialBody = body;
        if (partialBody != null && header.senderNonce() == senderNonce && header.sequence() == expectedSequence) {
            expectedSequence++;
            partialBody.add(fragment.readRaw(fragment.getRemainingBytes()));
            if (header.isLastFragment()) {
                body = null;
                return joinFragments(partialBody);
            }
        }
        return new ByteReader(new byte[0]);
    }

    private static ByteReader joinFragments(List<byte[]> fragments) {
        var joined = ByteBuffer.allocate(
                fragments.stream().mapToInt(fragment -> fragment.length).sum());
        fragments.forEach(joined::put);
        return new ByteReader(joined.array());
    }
}
