package io.twinsite.storage.keyvalue;

import io.twinsite.files.AtomicFiles;
import io.twinsite.files.Directories;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The key spaces from which a database lacks records, because they were unreadable when it was copied. Each is an empty
 * file, which has no content that could be damaged. Thread-safe.
 */
final class LostKeySpaces {
    private static final String DIRECTORY_NAME = "lost";
    private static final String FILE_NAME_PATTERN = "[0-9]{1,5}-[0-9]{1,2}";

    private final Path directory;
    private final Set<KeySpace> spaces = ConcurrentHashMap.newKeySet();

    LostKeySpaces(Path databaseDirectory) {
        directory = databaseDirectory.resolve(DIRECTORY_NAME);
        String[] names = directory.toFile().list((_, name) -> name.matches(FILE_NAME_PATTERN));
        for (String name : Objects.requireNonNullElse(names, new String[0])) {
            String[] numbers = name.split("-", 2);
            spaces.add(new KeySpace(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1])));
        }
    }

    boolean isEmpty() {
        return spaces.isEmpty();
    }

    /** Keeps a missing record from being read as an absent one. */
    void throwIfLost(byte[] key) {
        if (!spaces.isEmpty() && spaces.contains(KeySpace.ofKey(key))) {
            throw new DamagedPartitionException(KeySpace.ofKey(key).partition(), describeLoss(KeySpace.ofKey(key)));
        }
    }

    void reportSpaces(PartitionDamage damage) {
        spaces.forEach(space -> damage.recordDamage(space.partition(), describeLoss(space)));
    }

    void addSpace(KeySpace space) {
        try {
            AtomicFiles.writeText(getFile(space), "");
        } catch (IOException exception) {
            throw new StorageException("cannot record a lost key space: file=" + getFile(space), exception);
        }
        spaces.add(space);
    }

    /** Signals the durable deletion of [fromKey, toKey). A key space that was deleted as a whole lacks nothing. */
    void onRangeDeleted(byte[] fromKey, byte[] toKey) {
        var space = KeySpace.ofKey(fromKey);
        if (Arrays.equals(fromKey, space.getStartKey())
                && Arrays.equals(toKey, space.getEndKey())
                && spaces.remove(space)) {
            try {
                Files.delete(getFile(space));
                Directories.syncDirectory(directory);
            } catch (IOException exception) {
                throw new StorageException("cannot delete a lost key space: file=" + getFile(space), exception);
            }
        }
    }

    private Path getFile(KeySpace space) {
        return directory.resolve(space.partition() + "-" + space.spaceId());
    }

    private static String describeLoss(KeySpace space) {
        return "RocksDB lost records to damage: partition=%d, spaceId=%d".formatted(space.partition(), space.spaceId());
    }
}
