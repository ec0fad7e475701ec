package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EncodingTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final Version VERSION = new Version(1_800_000_000_000_000_000L, Site.WEST);
    private static final VersionVector VECTOR = new VersionVector(7, VERSION.timestamp());
    private static final Attributes ATTRIBUTES = Attributes.fromMap(new TreeMap<>(Map.of("city", "\"Zürich\"")));
    private static final Content CONTENT = new Content(0x8000_00FF, 300, new byte[] {0, -1}, ATTRIBUTES);

    @ParameterizedTest
    @ValueSource(longs = {0, 127, 128, Long.MAX_VALUE, Long.MIN_VALUE, -1})
    void encodesVarint(long value) {
        assertCodec(value, (number, writer) -> writer.writeVarLong(number), ByteReader::readVarLong);
    }

    @Test
    void encodesVarintOfEachLengthAsLeb128() {
        var random = new SplittableRandom(1);
        for (int index = 0; index < 10_000; index++) {
            long value = random.nextLong() >>> random.nextInt(Long.SIZE);
            var expected = new ByteWriter();
            for (long remainder = value; expected.getSize() == 0 || remainder != 0; remainder >>>= 7) {
                expected.writeByte((int) (remainder & 0x7F) | (remainder >>> 7 == 0 ? 0 : 0x80));
            }
            var writer = new ByteWriter();

            writer.writeVarLong(value);

            assertThat(writer.toByteArray()).isEqualTo(expected.toByteArray());
            writer.writeLong(random.nextLong());
            var reader = new ByteReader(writer.getBuffer());
            assertThat(reader.readVarLong()).isEqualTo(value);
            assertThat(reader.getPosition()).isEqualTo(expected.getSize());
            assertThatThrownBy(new ByteReader(writer.getBuffer(), 0, expected.getSize() - 1)::readVarLong)
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @ParameterizedTest
    @EnumSource
    void encodesMutation(Mutation.Kind kind) {
        assertCodec(new Mutation(9, kind, KEY, VERSION, VECTOR, CONTENT, 5), Mutation::writeTo, Mutation::readFrom);
    }

    @ParameterizedTest
    @EnumSource
    void encodesConflictRecord(ConflictRecord.BodyState bodyState) {
        var content = bodyState == ConflictRecord.BodyState.DISCARDED ? Content.EMPTY : CONTENT;
        var conflict = new ConflictRecord(
                KEY,
                Site.WEST,
                5,
                new Version(7, Site.EAST),
                new VersionVector(7, 0),
                false,
                bodyState,
                content,
                ConflictRecord.Reason.RECOVERY,
                VERSION,
                VECTOR,
                WinnerContent.NOT_RECORDED);

        assertCodec(conflict, ConflictRecord::writeTo, ConflictRecord::readFrom);
        for (var winner : List.of(WinnerContent.of(CONTENT), WinnerContent.DELETED, WinnerContent.UNAVAILABLE)) {
            assertCodec(
                    conflict.withContents(bodyState, content, winner),
                    ConflictRecord::writeTo,
                    ConflictRecord::readFrom);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void encodesDocumentWhoseVectorEntryDiffersFromItsVersion(long vectorEntry) {
        var metadata = new DocumentMetadata(
                VERSION, new VersionVector(7, vectorEntry), true, VERSION.timestamp() + 3, 11, ATTRIBUTES);

        assertCodec(new Document(KEY, metadata, CONTENT), Document::writeTo, Document::readFrom);
    }

    @Test
    void refusesLengthBeyondInputBeforeAllocating() {
        var writer = new ByteWriter();
        writer.writeVarLong(Integer.MAX_VALUE);

        assertThatThrownBy(new ByteReader(writer.toByteArray())::readBytes).isInstanceOf(MalformedDataException.class);
        assertThatThrownBy(new ByteReader(writer.toByteArray())::readLongs).isInstanceOf(MalformedDataException.class);
    }

    /** Asserts that {@code value} survives a round trip, and that every truncated encoding is refused. */
    private static <T> void assertCodec(T value, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        var writer = new ByteWriter(0);
        encoder.accept(value, writer);

        assertThat(decoder.apply(new ByteReader(writer.toByteArray()))).isEqualTo(value);
        for (int length = 0; length < writer.getSize(); length++) {
            var reader = new ByteReader(writer.getBuffer(), 0, length);
            assertThatThrownBy(() -> decoder.apply(reader)).isInstanceOf(MalformedDataException.class);
        }
    }
}
