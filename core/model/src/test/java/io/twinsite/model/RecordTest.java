package io.twinsite.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordTest {
    private static final int PARTITION = 200;
    private static final Key KEY = Key.of("pallet-7");
    private static final Attributes LOCAL_ATTRIBUTES = Attributes.EMPTY.withAttribute("_import", "1");
    private static final Content CONTENT =
            new Content(Content.JSON_FLAGS, 1, "body".getBytes(UTF_8), Attributes.EMPTY.withAttribute("tag", "2"));
    private static final Document DOCUMENT = new Document(KEY, createMetadata(false, LOCAL_ATTRIBUTES), CONTENT);

    /** What the {@code RecordCodec} of release 0.3.0 encodes for {@link #DOCUMENT}. */
    private static final String RELEASED_HEX =
            "c812d9500000004600000004263fc950c8010870616c6c65742d370000000000000007000000000000000802e0070003"
                    + "0b0a075f696d706f7274013102010006037461670132626f6479";

    @Test
    void writesAndReadsSegmentRecordOfEarlierReleases() {
        byte[] released = HexFormat.of().parseHex(RELEASED_HEX);

        var record = viewRecord(released);

        assertThat(encodeDocument(DOCUMENT)).isEqualTo(released);
        assertThat(record.decodeDocument()).isEqualTo(DOCUMENT);
        assertThat(record.getPartition()).isEqualTo(PARTITION);
        assertThat(record.getCollection()).isEqualTo(CollectionName.DEFAULT);
        assertThat(record.getExpiryMillis()).isEqualTo(Content.NO_EXPIRY);
        assertThat(record.getKeyHash()).isEqualTo(KEY.hashCode());
        assertThat(record.getKeyScanHash()).isEqualTo(KEY.getScanHash());
    }

    @ParameterizedTest
    @CsvSource({"fleet.pallets, 0", "_default, 1800000000000", "pallets, 1"})
    void keepsCollectionAndExpiryThroughMerge(String collection, long expiryMillis) {
        var key = new Key(CollectionName.parse(collection), KEY.getBytes());
        Content content = CONTENT.withExpiry(expiryMillis);
        var record = viewRecord(
                encodeBytes(writer -> RecordWriter.writeRecord(writer, PARTITION, key, DOCUMENT.metadata(), null)));

        var merged = viewRecord(encodeBytes(
                writer -> RecordWriter.writeMerged(writer, record, record, new ContentView().wrap(content))));

        assertThat(record.hasContent()).isFalse();
        assertThat(merged.getExpiryMillis()).isEqualTo(expiryMillis);
        assertThat(merged.decodeDocument()).isEqualTo(new Document(key, DOCUMENT.metadata(), content));
        assertThat(merged.getKeyHash()).isEqualTo(key.hashCode());
        assertThat(merged.getKeyScanHash()).isEqualTo(key.getScanHash());
        assertThat(merged.hasKey(KEY)).isEqualTo(key.getCollection().isDefault());
        assertThat(merged.isHeadIntact()).isTrue();
        assertThat(Mutation.readFrom(new ByteReader(encodeBytes(writer -> Mutation.encodeWrite(1, merged, 2, writer)))))
                .isEqualTo(Mutation.ofWrite(1, merged.decodeDocument(), 2));
    }

    @Test
    void mergesInheritingRecordWithAttributesOfAnother() {
        var inheriting =
                viewRecord(encodeDocument(new Document(KEY, createMetadata(false, Attributes.INHERITED), CONTENT)));
        var attributeRecord = viewRecord(encodeDocument(DOCUMENT));

        byte[] merged = encodeBytes(
                writer -> RecordWriter.writeMerged(writer, inheriting, attributeRecord, inheriting.getContent()));

        assertThat(inheriting.inheritsAttributes()).isTrue();
        assertThat(merged).isEqualTo(encodeDocument(DOCUMENT));
    }

    @Test
    void detectsDamagedBodyAfterItGetsNewHead() {
        byte[] bytes = encodeDocument(DOCUMENT);
        bytes[bytes.length - 1] ^= 1;
        var content = viewRecord(bytes).getContent();

        var copy = viewRecord(
                encodeBytes(writer -> RecordWriter.writeRecord(writer, 0, KEY, DOCUMENT.metadata(), content)));

        assertThat(copy.isHeadIntact()).isTrue();
        assertThat(copy.isBodyIntact()).isFalse();
    }

    @Test
    void detectsEveryFlippedBit() {
        for (int bit = 0; bit < Byte.SIZE * encodeDocument(DOCUMENT).length; bit++) {
            byte[] bytes = encodeDocument(DOCUMENT);
            bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);

            assertThat(isIntact(bytes)).as("bit=%d", bit).isFalse();
        }
        assertThat(isIntact(encodeDocument(DOCUMENT))).isTrue();
    }

    @Test
    void refusesEveryTruncation() {
        byte[] bytes = encodeDocument(DOCUMENT);

        for (int length = 0; length < bytes.length; length++) {
            int limit = length;
            assertThatThrownBy(() -> new RecordView().wrap(bytes, 0, limit)).isInstanceOf(MalformedDataException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void encodesMutationAsItsDecodedFormWould(boolean isDeleted) {
        var document = new Document(KEY, createMetadata(isDeleted, LOCAL_ATTRIBUTES), CONTENT);
        var mutation = Mutation.ofWrite(9, document, 5);

        var record = viewRecord(encodeDocument(document));

        assertThat(encodeBytes(writer -> Mutation.encodeWrite(9, record, 5, writer)))
                .isEqualTo(encodeBytes(mutation::writeTo));
        assertThat(Mutation.getSizeBytes(record)).isEqualTo(mutation.getSizeBytes());
    }

    private static boolean isIntact(byte[] bytes) {
        try {
            var record = viewRecord(bytes);
            return record.isHeadIntact() && record.isBodyIntact();
        } catch (MalformedDataException _) {
            return false;
        }
    }

    private static DocumentMetadata createMetadata(boolean isDeleted, Attributes localAttributes) {
        return new DocumentMetadata(
                new Version(1000, Site.WEST), new VersionVector(7, 8), isDeleted, 1003, 11, localAttributes);
    }

    private static byte[] encodeDocument(Document document) {
        return encodeBytes(writer -> RecordWriter.writeRecord(
                writer, PARTITION, document.key(), document.metadata(), new ContentView().wrap(document.content())));
    }

    /** Encodes and views at an offset, which exposes code that assumes the start of a buffer. */
    private static byte[] encodeBytes(Consumer<ByteWriter> encoder) {
        var writer = new ByteWriter();
        writer.writeByte(-1);
        encoder.accept(writer);
        return Arrays.copyOfRange(writer.getBuffer(), 1, writer.getSize());
    }

    private static RecordView viewRecord(byte[] bytes) {
        byte[] padded = new byte[bytes.length + 3];
        System.arraycopy(bytes, 0, padded, 3, bytes.length);
        return new RecordView().wrap(new ByteReader(padded, 3, bytes.length));
    }
}
