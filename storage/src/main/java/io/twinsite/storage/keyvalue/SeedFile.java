package io.twinsite.storage.keyvalue;

import io.twinsite.files.AtomicFiles;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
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
        try {
            String text = Files.readString(file, StandardCharsets.ISO_8859_1);
            byte[] seed = HexFormat.of().parseHex(text.split(" ", 2)[0]);
            return text.equals(formatSeed(seed)) ? seed : null;
        } catch (IOException | IllegalArgumentException _) {
            return null;
        }
    }

    void writeSeed(byte[] seed) {
        try {
            AtomicFiles.writeText(file, formatSeed(seed));
        } catch (IOException exception) {
            throw new StorageException("cannot write the fingerprint seed: file=" + file, exception);
        }
    }

    private static String formatSeed(byte[] seed) {
        var checksum = new CRC32C();
        checksum.update(seed);
        return "%s %08x\n".formatted(HexFormat.of().formatHex(seed), checksum.getValue());
    }
}
