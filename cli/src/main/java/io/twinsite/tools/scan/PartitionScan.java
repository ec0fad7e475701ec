package io.twinsite.tools.scan;

import io.twinsite.model.Key;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.ScannedDocument;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over one partition's documents and tombstones in scan order, with one page in memory. */
public final class PartitionScan {
    private static final int MAX_LISTED_KEYS = 10;

    private final Function<String, PartitionPage> pageFetcher;
    private final List<Optional<Key>> lostDocuments = new ArrayList<>();
    private final Set<Key> lostKeys = new HashSet<>();
    private PartitionPage page;
    private int documentIndex;
    private long digest;

    PartitionScan(PartitionPage firstPage, Function<String, PartitionPage> pageFetcher) {
        this.pageFetcher = pageFetcher;
        this.page = firstPage;
        startPage();
    }

    /** Summarizes the results of {@link #listLostKeys} for an error message. */
    public static String describeLostKeys(List<String> keys) {
        return "documents have no intact copy: document_count=%d, first_keys=%s"
                .formatted(keys.size(), keys.stream().limit(MAX_LISTED_KEYS).toList());
    }

    /** Returns null at the end of the partition. */
    public @Nullable ScannedDocument readDocument() {
        while (documentIndex == page.documents().size()) {
            if (page.isLast()) {
                return null;
            }
            page = pageFetcher.apply(page.nextCursor());
            startPage();
        }
        return page.documents().get(documentIndex++);
    }

    /** Returns a name for each document without an intact copy that the scan has passed. */
    public List<String> listLostKeys() {
        return lostDocuments.stream()
                .map(key -> key.map(Key::toString).orElse("(unknown key)"))
                .toList();
    }

    /** Returns whether the scan has passed {@code key} as a document without an intact copy. */
    public boolean isLost(Key key) {
        return lostKeys.contains(key);
    }

    /** Returns the sum of the pages' digests. */
    public long getDigest() {
        return digest;
    }

    public long getStartSequence() {
        return page.startSequence();
    }

    /** Once the scan has ended, returns the cursor for a scan of the later changes. */
    public String getNextCursor() {
        return page.nextCursor();
    }

    private void startPage() {
        documentIndex = 0;
        digest += page.digest();
        lostDocuments.addAll(page.lostDocuments());
        page.lostDocuments().forEach(key -> key.ifPresent(lostKeys::add));
    }
}
