package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class RocksMemoryTest {
    private static final int RECORD_COUNT = 200_000;
    private static final KeySpace CONFLICTS = new KeySpace(0, 0);

    @Test
    void chargesMemtablesIndexesAndFiltersToCache(@TempDir Path directory) throws RocksDBException {
        var families = new ArrayList<ColumnFamilyHandle>();
        try (var configuration = new RocksConfiguration(64 << 20);
                var writeOptions = new WriteOptions().setDisableWAL(true);
                var flushOptions = new FlushOptions();
                var database = RocksDB.open(
                        configuration.getDatabaseOptions(),
                        directory.toString(),
                        configuration.getFamilies(),
                        families)) {
            for (int index = 0; index < RECORD_COUNT; index++) {
                database.put(writeOptions, CONFLICTS.createKey(index), new byte[32]);
            }
            long memtableBytes = database.getLongProperty("rocksdb.cur-size-all-mem-tables");
            long cachedBytes = database.getLongProperty("rocksdb.block-cache-usage");
            database.flush(flushOptions);

            assertThat(database.get(CONFLICTS.createKey(1))).hasSize(32);
            // A filter alone takes over a byte per record.
            assertThat(database.getLongProperty("rocksdb.estimate-table-readers-mem"))
                    .isLessThan(RECORD_COUNT / 20);
            assertThat(cachedBytes).isGreaterThan(memtableBytes * 3 / 4);
        }
    }
}
