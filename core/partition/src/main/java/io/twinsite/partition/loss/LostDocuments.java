package io.twinsite.partition.loss;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.StoredDocument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The lost documents of one replica. Reads pass them; any other damage still throws. */
public final class LostDocuments {
    private final DocumentTable table;
    private final Map<Long, Loss> lossByPosition = new HashMap<>();

    /** What the search for a copy has found. */
    public interface Loss {
        @Nullable
        Key getKey();

        /** Returns whether a replica that is silent, behind or ahead may yet supply the lost metadata. */
        boolean hasPossibleCopy();
    }

    public LostDocuments(DocumentTable table) {
        this.table = table;
    }

    public void addLoss(long position, Loss loss) {
        lossByPosition.put(position, loss);
    }

    public void removeLoss(long position) {
        lossByPosition.remove(position);
    }

    public boolean isLost(long position) {
        return !lossByPosition.isEmpty() && lossByPosition.containsKey(position);
    }

    /** Returns whether the document is lost, and every replica has answered without its metadata. */
    public boolean isBeyondRepair(long position) {
        Loss loss = lossByPosition.get(position);
        return loss != null && !loss.hasPossibleCopy();
    }

    /** Returns the result of {@code reader}, or null if that content is lost. */
    public @Nullable Content readContent(Supplier<Content> reader) {
        try {
            return reader.get();
        } catch (DamagedDocumentException damage) {
            var _ = requireLoss(damage);
            return null;
        }
    }

    /**
     * Returns the page that {@code reader} reads for a count of at most {@code maxCount}. A page ends before a lost
     * document, whose position then forms a page of its own.
     *
     * @param awaitsPossibleCopy whether metadata that may still be repaired throws, for a scan that never returns to it
     */
    public ScanPage readPage(int maxCount, boolean awaitsPossibleCopy, IntFunction<DocumentPage> reader) {
        for (int count = maxCount; ; count /= 2) {
            try {
                DocumentPage page = reader.apply(count);
                return new ScanPage(page.documents(), page.nextPosition());
            } catch (DamagedDocumentException damage) {
                Loss loss = requireLoss(damage);
                if (count > 1) {
                    continue;
                }
                ScanPage page = inspectPosition(damage.getPosition(), loss.getKey());
                if (awaitsPossibleCopy
                        && loss.hasPossibleCopy()
                        && !page.lostRecords().stream().allMatch(LostRecord::hasMetadata)) {
                    throw damage;
                }
                return page;
            }
        }
    }

    private Loss requireLoss(DamagedDocumentException damage) {
        Loss loss = lossByPosition.get(damage.getPosition());
        if (loss == null) {
            throw damage;
        }
        return loss;
    }

    private ScanPage inspectPosition(long position, @Nullable Key lostKey) {
        var documents = new ArrayList<Document>();
        var lostRecords = new ArrayList<LostRecord>();
        for (StoredDocument stored : table.inspectPosition(position)) {
            if (stored.key() != null && stored.metadata() != null && stored.content() != null) {
                documents.add(new Document(stored.key(), stored.metadata(), stored.content()));
            } else {
                boolean isNamed = lostKey != null && table.computeFingerprint(lostKey) == stored.fingerprint();
                lostRecords.add(new LostRecord(position, isNamed ? lostKey : stored.key(), stored.metadata() != null));
            }
        }
        return new ScanPage(documents, position + 1, lostRecords);
    }
}
