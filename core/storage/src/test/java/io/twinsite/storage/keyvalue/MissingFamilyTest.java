package io.twinsite.storage.keyvalue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class MissingFamilyTest {
    @Test
    void readsDatabaseOfEarlierReleaseInModeForDamagedFiles(@TempDir Path directory) throws RocksDBException {
        byte[] key = new KeySpace(0, KeySpace.CONFLICT_IDS).createKey(1);
        RocksLibrary.loadLibrary();
        var families = Stream.of("default", "mutations")
                .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8)))
                .toList();
        try (var options = new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
                var database = RocksDB.open(options, directory.toString(), families, new ArrayList<>())) {
            database.put(key, new byte[3]);
        }

        try (var store = new RocksStore(directory, new RocksConfiguration(1 << 20).tolerateDamagedFiles())) {
            assertThat(store.getValue(key)).hasSize(3);
            assertThat(store.getValue(new KeySpace(0, KeySpace.CONFLICT_RECORDS).createKey(1)))
                    .isNull();
        }
    }
}
