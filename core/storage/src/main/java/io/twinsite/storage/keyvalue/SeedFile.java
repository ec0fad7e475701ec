package io.twinsite.storage.keyvalue;

import io.twinsite.files.ChecksummedFiles;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A second copy of the fingerprint seed, the only record on which the indexes of all partitions depend. */
final class SeedFile {
    static final byte[] KEY = new KeySpace(0, KeySpace.FINGERPRINT_SEED).getStartKey();

    private final Path file;

    SeedFile(Path file) {
        this.file = file;
    }

    /** Returns null if the file is missing or damaged. */
    byte @Nullable [] readSeed() {
        return ChecksummedFiles.readText(file).map(HexFormat.of()::parseHex).orElse(null);
    }

    void writeSeed(byte[] seed) {
        try {
            ChecksummedFiles.writeText(file, HexFormat.of().formatHex(seed));
        } catch (IOException exception) {
            throw new StorageException("cannot write the fingerprint seed: file=" + file, exception);
        }
    }
}
