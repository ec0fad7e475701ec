package io.twinsite.partition.compression;

import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.Key;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ShardStorage;

/** Estimates the memory that reading a committed document takes, without reading its body or waiting for the disk. */
public final class DocumentSizes {
    private DocumentSizes() {}

    /** Returns about the stored size of a body of up to 128 KiB, and at least the raw size of a larger one. */
    public static int estimateRawBytes(ShardStorage storage, int partition, Key key) {
        DocumentTable documents = storage.getPartition(partition).getDocuments();
        int storedBytes = documents.estimateSizeBytes(key);
        if (storedBytes < BlockCompression.MIN_STORED_BYTES) {
            return storedBytes;
        }
        int encoding;
        try {
            encoding = storage.readResident(() -> documents.getBodyEncoding(key));
        } catch (NotResidentException | CorruptionException _) {
            encoding = BodyDecompressor.BLOCK_ENCODING;
        }
        return BodyDecompressor.getMaxRawBytes(encoding, storedBytes);
    }
}
