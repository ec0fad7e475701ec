package io.twinsite.server.verify;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.ZstdDictDecompress;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.storage.ScanOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums hashes of the state that a {@link KeyDigest} covers, by bucket, from views of records in any order. */
final class RecordDigester implements AutoCloseable {
    private static final int DECODING_BUFFER_BYTES = 16 << 10;

    private final HashStream64 hash = Hashing.komihash5_0().hashStream();
    private final int bucketShift;
    private final long cutoffMillis;
    private final long[] storedDigests;
    private final @Nullable Decoding decoding;
    private long keyCount;

    private record Decoding(
            long[] digests, BodyDecompressor decompressor, List<BodyDictionary> dictionaries, byte[] buffer) {}

    /** Decodes the bodies too, unless {@code dictionaries} is null. */
    RecordDigester(int bucketBits, long cutoffMillis, @Nullable List<BodyDictionary> dictionaries) {
        this.bucketShift = Integer.SIZE - bucketBits;
        this.cutoffMillis = cutoffMillis;
        this.storedDigests = new long[1 << bucketBits];
        this.decoding = dictionaries == null
                ? null
                : new Decoding(
                        new long[storedDigests.length],
                        new BodyDecompressor(),
                        dictionaries,
                        new byte[DECODING_BUFFER_BYTES]);
    }

    long getKeyCount() {
        return keyCount;
    }

    long[] getStoredDigests() {
        return storedDigests;
    }

    long @Nullable [] getDecodedDigests() {
        return decoding == null ? null : decoding.digests();
    }

    void addRecord(RecordView record) {
        ContentView content = record.getContent();
        long expiryMillis = content.getExpiryMillis();
        boolean isDeleted = record.isDeleted() || (expiryMillis != Content.NO_EXPIRY && expiryMillis <= cutoffMillis);
        if (isDeleted) {
            content.clear();
        }
        // The user attributes end the head.
        int attributeOffset = record.getStartOffset() + record.getHeadBytes() - content.getUserAttributeBytes();
        long headHash = hash.reset()
                .putLong(record.getCollection().getHash())
                .putInt(record.getKeyLength())
                .putBytes(record.getBuffer(), record.getKeyOffset(), record.getKeyLength())
                .putLong(record.getTimestamp())
                .putInt(record.getSite().getId())
                .putLong(record.getVectorEntry(Site.EAST))
                .putLong(record.getVectorEntry(Site.WEST))
                .putBoolean(isDeleted)
                .putInt(content.getFlags())
                .putLong(content.getExpiryMillis())
                .putBytes(record.getBuffer(), attributeOffset, content.getUserAttributeBytes())
                .getAsLong();
        int bucket = (int) (ScanOrder.getPosition(record) >>> bucketShift);
        storedDigests[bucket] += hashBody(headHash, content);
        if (decoding != null) {
            decoding.decompressor()
                    .decodeBody(content, id -> findTables(decoding.dictionaries(), id), decoding.buffer());
            decoding.digests()[bucket] += hashBody(headHash, content);
        }
        keyCount++;
    }

    @Override
    public void close() {
        if (decoding != null) {
            decoding.decompressor().close();
        }
    }

    private long hashBody(long headHash, ContentView content) {
        return hash.reset()
                .putLong(headHash)
                .putInt(content.getEncoding())
                .putBytes(content.getBodyBuffer(), content.getBodyOffset(), content.getBodyBytes())
                .getAsLong();
    }

    private static ZstdDictDecompress findTables(List<BodyDictionary> dictionaries, long id) {
        for (BodyDictionary dictionary : dictionaries) {
            if (dictionary.getId() == id) {
                return dictionary.getDecompressionTables();
            }
        }
        throw new MalformedDataException("a compression dictionary is missing: id=" + Long.toHexString(id));
    }
}
