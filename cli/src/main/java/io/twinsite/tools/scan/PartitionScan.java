package io.twinsite.tools.scan;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Iterates over one partition's records in scan order, with one page in memory. An entry is valid until the next. */
public final class PartitionScan {
    private static final int MAX_LISTED_KEYS = 10;

    private final PageFetcher pageFetcher;
    private final List<Optional<Key>> lostDocuments = new ArrayList<>();
    private final Set<Key> lostKeys = new HashSet<>();
    private final ScanEntry entry = new ScanEntry();
    private @Nullable RecordPage page;
    private ByteReader entries = new ByteReader(new byte[0]);

    @FunctionalInterface
    interface PageFetcher {
        RecordPage fetchPage(@Nullable String cursor, RecordQuery query);
    }

    PartitionScan(PageFetcher pageFetcher) {
        this.pageFetcher = pageFetcher;
    }

    /** Summarizes the results of {@link #listLostKeys} for an error message. */
    public static String describeLostKeys(List<String> keys) {
        return "documents have no intact copy: document_count=%d, first_keys=%s"
                .formatted(keys.size(), keys.stream().limit(MAX_LISTED_KEYS).toList());
    }

    /** Returns null at the end of the partition. */
    public @Nullable ScanEntry readEntry(RecordQuery query) {
        while (!entries.hasRemaining() && hasNextPage()) {
            var _ = fetchNextPage(query);
        }
        return readPageEntry();
    }

    public boolean hasNextPage() {
        return page == null || !page.isLast();
    }

    public RecordPage fetchNextPage(RecordQuery query) {
        page = pageFetcher.fetchPage(page == null ? null : page.nextCursor(), query);
        entries = page.createEntryReader();
        lostDocuments.addAll(page.lostDocuments());
        page.lostDocuments().forEach(key -> key.ifPresent(lostKeys::add));
        return page;
    }

    /** Returns null at the end of the page. */
    public @Nullable ScanEntry readPageEntry() {
        return entries.hasRemaining() ? entry.wrap(entries) : null;
    }

    /** Returns a name for each document without an intact copy that the scan has passed. */
    public List<String> listLostKeys() {
        return lostDocuments.stream()
                .map(key -> key.map(Key::toString).orElse("(unknown key)"))
                .toList();
    }

    /** Returns whether the scan has passed the key of {@code record} as a document without an intact copy. */
    public boolean isLost(RecordView record) {
        return !lostKeys.isEmpty() && lostKeys.contains(record.getKey());
    }

    /** Requires a page. */
    public long getStartSequence() {
        return requireNonNull(page).startSequence();
    }

    /** Once the scan has ended, returns the cursor for {@link PageSource#isCursorValid}. */
    public String getNextCursor() {
        return requireNonNull(page).nextCursor();
    }
}
