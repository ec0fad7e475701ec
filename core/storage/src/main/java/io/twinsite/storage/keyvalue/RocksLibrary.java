package io.twinsite.storage.keyvalue;

import io.twinsite.files.Directories;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. Its own loader would leave a 16 MB file behind whenever the process is killed. */
final class RocksLibrary {
    private RocksLibrary() {}

    static void loadLibrary() {
        try {
            Path directory = Files.createTempDirectory("twinsite-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                Directories.deleteRecursively(directory);
            }
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot extract the RocksDB library: java.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                    exception);
        }
        RocksDB.loadLibrary();
    }
}
