package io.twinsite.storage.logstructured;

import static io.twinsite.storage.PartitionModel.createDocument;
import static io.twinsite.storage.PartitionModel.encodeDocument;
import static io.twinsite.storage.PartitionModel.inheritAttributes;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.memory.EngineDisks;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyAllocationTest {
    private static final int WRITE_COUNT = 5000;

    /** The checksum objects of one record, which only the optimizing compiler removes. A key takes more. */
    private static final int MAX_BYTES_PER_RECORD = 56;

    @ParameterizedTest
    @ValueSource(ints = {1, WRITE_COUNT})
    void buildsNoObjectForPutOrImport(int keyCount) {
        var records = new ArrayList<RecordView>();
        for (int index = 0; index < WRITE_COUNT; index++) {
            Document document = createDocument(Key.of("pallet-" + index % keyCount + "-".repeat(40)), index + 1, 200);
            records.add(encodeDocument(0, inheritAttributes(document), /* includesContent= */ true));
            records.add(encodeDocument(0, document, /* includesContent= */ false));
        }

        try (var engine = new SimulatedEngine(EngineDisks.createEmpty(), 32 << 20)) {
            DocumentTable table = engine.getPartition(0).getDocuments();
            applyRecords(table, records);
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            applyRecords(table, records);

            assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / records.size())
                    .isLessThanOrEqualTo(MAX_BYTES_PER_RECORD);
        }
    }

    private static void applyRecords(DocumentTable table, List<RecordView> records) {
        var view = new RecordView();
        for (RecordView record : records) {
            var _ = view.wrap(record.getBuffer(), record.getStartOffset(), record.getEndOffset());
            table.putEncoded(view);
        }
    }
}
