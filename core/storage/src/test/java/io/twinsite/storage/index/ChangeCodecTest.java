package io.twinsite.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.segment.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ChangeCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final IndexBuffer buffer = new IndexBuffer();
    private final IndexSlice source = new IndexSlice();
    private final IndexSlice replica = new IndexSlice();

    @AfterEach
    void freeMemory() {
        buffer.freeMemory();
        source.clear();
        replica.clear();
    }

    @Test
    void replaysEveryFieldOfEntriesThatSharePositions() {
        for (int round = 0; round < 200; round++) {
            buffer.clear();
            for (int index = 0; index < 100; index++) {
                applyAndEncode(createChange());
            }

            for (long offset = 0; offset < buffer.getSizeBytes(); ) {
                ChangeCodec.applyChange(buffer.getContent(), offset, replica, new IndexChange());
                offset = ChangeCodec.getEndOffset(buffer.getContent(), offset);
            }

            assertThat(listFields(replica)).isNotEmpty().isEqualTo(listFields(source));
        }
    }

    @Test
    void refusesReplacementOfAbsentEntry() {
        applyAndEncode(new IndexChange().setEntry(1, 1, 1, 1));
        buffer.clear();
        applyAndEncode(new IndexChange().setEntry(1, 1, 2, 2));

        assertThat(buffer.getSizeBytes()).isEqualTo(1 + Integer.BYTES + Long.BYTES);
        assertThatThrownBy(() -> ChangeCodec.applyChange(buffer.getContent(), 0, replica, new IndexChange()))
                .isInstanceOf(MalformedDataException.class);
    }

    private IndexChange createChange() {
        var change = new IndexChange().setEntry(random.nextLong(50) << 20, random.nextInt(3), 0, 0);
        if (random.nextInt(4) > 0) {
            change.metadataLocation = random.nextLong(1, 4);
            change.contentLocation = random.nextLong(4);
            change.inheritsAttributes = random.nextBoolean();
            change.expirySeconds = random.nextInt(-1, 2);
            change.versionState.eastWord = random.nextLong(-1, 2);
            change.versionState.westWord = random.nextLong(-1, 2);
            change.versionState.casTickCount = random.nextInt(-1, 2);
        }
        return change;
    }

    private void applyAndEncode(IndexChange change) {
        var previous = new IndexChange();
        int slot = source.findSlot(change.position, change.fingerprint);
        boolean exists = source.tryReadSlot(slot, change.position, previous);
        if (exists || change.metadataLocation != Location.NONE) {
            ChangeCodec.appendChange(
                    buffer, previous, change, !exists || !source.isFirstAtPosition(slot, change.position));
        }
        source.applyChange(slot, change);
    }

    private static List<List<Long>> listFields(IndexSlice slice) {
        var entries = new ArrayList<List<Long>>();
        slice.forEachEntry(entry -> entries.add(List.of(
                entry.position,
                entry.fingerprint,
                entry.metadataLocation,
                entry.getTaggedLocation(),
                entry.versionState.eastWord,
                entry.versionState.westWord,
                (long) entry.expirySeconds,
                (long) entry.versionState.casTickCount)));
        return entries;
    }
}
