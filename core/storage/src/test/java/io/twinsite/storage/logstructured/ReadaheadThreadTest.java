package io.twinsite.storage.logstructured;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.ShardStorage;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs readahead on real threads, because the simulated ones never overlap the shard. */
@Timeout(120)
class ReadaheadThreadTest {
    private static final int PARTITION_COUNT = 2;
    private static final EngineOptions OPTIONS = EngineOptions.createDefault(PARTITION_COUNT, 1);
    private static final DocumentMetadata METADATA =
            new DocumentMetadata(new Version(1, Site.EAST), new VersionVector(1, 0), false, 1, 1, Attributes.EMPTY);

    @Test
    void coldScansLeaveConcurrentWritesInTheirPartitions(@TempDir Path directory) {
        var environment =
                (EngineEnvironment) hidePageCache(new FileEnvironment(directory, OPTIONS), EngineEnvironment.class);
        List<List<Key>> expectedKeys = List.of(new ArrayList<>(), new ArrayList<>());
        var random = new SplittableRandom(1);
        try (var engine = new LogStructuredEngine(environment, OPTIONS, SimulatedEngine.SEGMENT_BYTES)) {
            ShardStorage shard = engine.getShard(0);
            int loadCount = 0;
            for (int index = 0; index < 100_000; index++) {
                Key key = Key.of("key-" + index);
                int partition = key.getPartition(PARTITION_COUNT);
                DocumentTable documents = shard.getPartition(partition).getDocuments();
                documents.putDocument(new Document(key, METADATA, Content.EMPTY));
                expectedKeys.get(partition).add(key);
                shard.getPartition(partition).markApplied(index + 1);
                if (index == 20_000) {
                    while (shard.getPartition(partition).getDurableIndex() <= index) {
                        shard.requestFlush();
                        shard.tick(System.nanoTime(), _ -> {});
                    }
                } else if (index > 20_000 && index % 4 == 0) {
                    try {
                        shard.readResident(() -> documents.scanMetadata(random.nextLong(ScanOrder.END), 2));
                    } catch (NotResidentException _) {
                        loadCount++;
                    }
                }
            }

            assertThat(loadCount).isPositive();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                var page =
                        shard.getPartition(partition).getDocuments().scanMetadata(ScanOrder.START, Integer.MAX_VALUE);
                expectedKeys.get(partition).sort(ScanOrder.KEY_COMPARATOR);
                assertThat(page.documents().stream().map(Document::key).toList())
                        .isEqualTo(expectedKeys.get(partition));
            }
        }
    }

    /** Wraps {@code target}, so that no segment reached through it reports a resident page. */
    private static Object hidePageCache(Object target, Class<?> type) {
        return Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> switch (method.getName()) {
                    case "isResident" -> false;
                    case "openSegmentDisk", "mapFile" ->
                        hidePageCache(method.invoke(target, arguments), method.getReturnType());
                    default -> method.invoke(target, arguments);
                });
    }
}
