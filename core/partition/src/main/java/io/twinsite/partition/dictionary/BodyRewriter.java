package io.twinsite.partition.dictionary;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.conflict.ConflictBodies;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PendingLoads;
import java.util.Optional;

/**
 * Encodes stored bodies again with the node's current dictionary, through the log. Versions, the change feed and the
 * stream are unaffected. Each call reads the newest state, and returns false while that is being loaded.
 */
final class BodyRewriter {
    /** All rows count as one document for the redaction of samples, so that no loser's values enter a dictionary. */
    private static final Key ROW_SAMPLE_KEY = Key.of("conflict");

    private final LeaderState state;
    private final BodyEncoder encoder;
    private final PendingLoads loads = new PendingLoads();

    BodyRewriter(LeaderState state, PartitionDictionaries dictionaries) {
        this.state = state;
        this.encoder = new BodyEncoder(state.getContext(), dictionaries);
    }

    boolean tryRewriteDocument(Key key) {
        Optional<Document> document = loads.tryRead(state.getContext().getStorage(), () -> readDocument(key));
        if (document == null) {
            return false;
        }
        document.ifPresent(
                current -> state.addReencoding(key, current.metadata(), encodeContent(key, current.content())));
        return true;
    }

    /** Requires {@link ConflictBodies#hasContent}. */
    boolean tryRewriteRow(Table table, byte[] rowKey) {
        Optional<byte[]> row = loads.tryRead(
                state.getContext().getStorage(), () -> Optional.ofNullable(state.getRecord(table, rowKey)));
        if (row == null) {
            return false;
        }
        row.ifPresent(value -> state.putRecord(
                table,
                rowKey,
                ConflictBodies.editContent(
                        table,
                        value,
                        content -> encodeContent(ROW_SAMPLE_KEY, content).decodeContent())));
        return true;
    }

    // Content that is not yet committed has marked its own dictionary.
    private Optional<Document> readDocument(Key key) {
        DocumentMetadata metadata = state.hasPendingContent(key) ? null : state.getMetadata(key);
        return metadata == null ? Optional.empty() : Optional.of(new Document(key, metadata, state.getContent(key)));
    }

    private ContentView encodeContent(Key key, Content stored) {
        Content raw = state.getBodyDecoder().decodeContent(stored);
        Content encoded = encoder.encodeContent(key, raw.flags(), raw.body(), raw.userAttributes());
        return new ContentView().wrap(encoded.withExpiry(raw.expiryMillis()));
    }
}
