package io.twinsite.storage.keyvalue;

import io.twinsite.files.ChecksummedFiles;
import io.twinsite.files.Directories;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Stores the key ranges that were unreadable when a database was copied, in one file per key space. A damaged file
 * stands for its whole key space. Thread-safe.
 */
final class LostRangeFiles {
    private static final String DIRECTORY_NAME = "lost";
    private static final String FILE_NAME_PATTERN = "[0-9]{1,5}-[0-9]{1,2}";
    private static final String VERSION_LINE = "version=1\n";
    private static final HexFormat HEX = HexFormat.of();

    private final Path directory;
    private final KeyRangeSet ranges = new KeyRangeSet();

    LostRangeFiles(Path databaseDirectory) {
        directory = databaseDirectory.resolve(DIRECTORY_NAME);
        String[] names = directory.toFile().list((_, name) -> name.matches(FILE_NAME_PATTERN));
        for (String name : Objects.requireNonNullElse(names, new String[0])) {
            String[] numbers = name.split("-", 2);
            var space = new KeySpace(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
            ChecksummedFiles.readText(directory.resolve(name))
                    .filter(text -> text.startsWith(VERSION_LINE))
                    .ifPresentOrElse(
                            text -> text.lines()
                                    .skip(1)
                                    .map(LostRangeFiles::parseRange)
                                    .forEach(ranges::addRange),
                            () -> ranges.addRange(space.getRange()));
        }
    }

    /** Returns the ranges, for reading only. */
    KeyRangeSet getRanges() {
        return ranges;
    }

    synchronized void addRange(KeyRange range) {
        ranges.addRange(range);
        writeFile(KeySpace.ofKey(range.fromKey()));
    }

    /** Signals that a durable commit has made {@code range} complete. */
    synchronized void removeRange(KeyRange range) {
        if (ranges.removeRange(range)) {
            writeFile(KeySpace.ofKey(range.fromKey()));
        }
    }

    private void writeFile(KeySpace space) {
        Path file = directory.resolve(space.partition() + "-" + space.spaceId());
        String text = ranges.listRanges(space.getRange()).stream()
                .map(range -> HEX.formatHex(range.fromKey()) + " " + HEX.formatHex(range.toKey()) + "\n")
                .collect(Collectors.joining());
        try {
            if (text.isEmpty()) {
                Files.delete(file);
                Directories.syncDirectory(directory);
            } else {
                ChecksummedFiles.writeText(file, VERSION_LINE + text);
            }
        } catch (IOException exception) {
            throw new StorageException("cannot record the lost key ranges: file=" + file, exception);
        }
    }

    private static KeyRange parseRange(String line) {
        String[] keys = line.split(" ", 2);
        return new KeyRange(HEX.parseHex(keys[0]), HEX.parseHex(keys[1]));
    }
}
