package io.twinsite.partition.api;

import io.twinsite.model.Document;
import java.util.List;

/** One page of a partition's documents and tombstones; {@code nextPosition} is {@code ScanOrder.END} at the end. */
public record ScanPage(List<Document> documents, long nextPosition, List<LostRecord> lostRecords) {
    public ScanPage(List<Document> documents, long nextPosition) {
        this(documents, nextPosition, List.of());
    }
}
