package io.twinsite.partition.dictionary;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's record of the dictionaries that its partition stores, and of those that the other site holds.
 *
 * <p>Invariant: no site stores a body before its dictionary, even after it was restored or wiped. A body crosses the link
 * compressed only if the target listed the dictionary in the handshake, or receives it earlier in the session.
 */
public final class PartitionDictionaries {
    private static final byte[] ID_LIST_KEY = {0};
    private static final long NO_HANDSHAKE = -1;
    private static final Key ENTRY_KEY = Key.of("dictionary");

    private final LeaderState state;
    private final List<Long> storedIds = new ArrayList<>();
    /** By dictionary ID, the outbound sequence after which the target holds it. */
    private final Map<Long, Long> targetSequences = new HashMap<>();

    private final Consumer<MutationView> entryEditor = this::makeDecodableAtTarget;

    /** A key of {@link #targetSequences}, kept so that a lookup allocates none. */
    private Long lastSentId = 0L;

    private long targetCheckpoint = NO_HANDSHAKE;
    private List<Long> sessionDictionaryIds = List.of();
    private @Nullable BodyDictionary activeDictionary;

    public PartitionDictionaries(LeaderState state) {
        this.state = state;
        storedIds.addAll(readIds(key -> state.getRecord(Table.DICTIONARIES, key)));
    }

    /** Returns the IDs of the stored dictionaries. {@code rowReader} reads {@link Table#DICTIONARIES}. */
    public static List<Long> readIds(Function<byte[], byte @Nullable []> rowReader) {
        byte[] encodedIds = rowReader.apply(ID_LIST_KEY);
        return encodedIds == null ? List.of() : new ByteReader(encodedIds).readLongs();
    }

    public List<Long> listIds() {
        return List.copyOf(storedIds);
    }

    public void receiveDictionary(Mutation entry) {
        storeDictionary(state.getContext()
                .getDictionaries()
                .registerDictionary(entry.content().body()));
    }

    /** Takes the target's dictionaries from its handshake, and streams the ones that it lacks and will not receive. */
    public void synchronizeTarget(StreamPosition position) {
        targetCheckpoint = position.checkpoint();
        targetSequences.values().removeIf(sequence -> sequence <= targetCheckpoint);
        position.dictionaryIds().forEach(id -> targetSequences.put(id, 0L));
        sessionDictionaryIds = storedIds.stream()
                .filter(id -> !position.dictionaryIds().contains(id))
                .toList();
        sessionDictionaryIds.forEach(id -> targetSequences.put(id, Mutation.NO_SEQUENCE));
        storedIds.forEach(this::streamDictionaryIfMissing);
    }

    /**
     * Returns the dictionaries that the target lacked at the last handshake. They precede the backlog, because a range of
     * rule 9 travels in one message, and only its compressed size is bounded.
     */
    public List<Mutation> listSessionDictionaries() {
        return sessionDictionaryIds.stream()
                .map(id -> new Mutation(
                        Mutation.NO_SEQUENCE,
                        Mutation.Kind.DICTIONARY,
                        ENTRY_KEY,
                        Version.NONE,
                        VersionVector.EMPTY,
                        loadContent(id),
                        0))
                .toList();
    }

    /** Decompresses the bodies whose dictionary the target will lack, and ends {@code page} when it reaches {@code maxBytes}. */
    public void makeDecodableAtTarget(MutationViews page, int maxBytes) {
        page.editViews(entryEditor, maxBytes);
    }

    Optional<BodyDictionary> findLatestDictionary() {
        return storedIds.isEmpty()
                ? Optional.empty()
                : Optional.of(state.getBodyDecoder().loadDictionary(storedIds.getLast()));
    }

    boolean isStored(BodyDictionary dictionary) {
        return storedIds.contains(dictionary.getId());
    }

    /** Returns whether {@code dictionary} was installed last, and none has been removed since. */
    boolean isActive(BodyDictionary dictionary) {
        return dictionary == activeDictionary;
    }

    /** Prepares both sites for bodies that are compressed with {@code dictionary}. */
    void installDictionary(BodyDictionary dictionary) {
        activeDictionary = dictionary;
        if (targetCheckpoint != NO_HANDSHAKE || !isStored(dictionary)) {
            storeDictionary(dictionary);
            streamDictionaryIfMissing(dictionary.getId());
        }
    }

    /** See {@link DictionaryCollector} for the conditions. */
    void removeDictionary(long id) {
        storedIds.remove(Long.valueOf(id));
        activeDictionary = null;
        writeIdList();
        state.deleteRecord(Table.DICTIONARIES, BodyDictionary.encodeRecordKey(id));
    }

    void storeDictionary(BodyDictionary dictionary) {
        if (isStored(dictionary)) {
            return;
        }
        storedIds.add(dictionary.getId());
        writeIdList();
        state.putRecord(Table.DICTIONARIES, BodyDictionary.encodeRecordKey(dictionary.getId()), dictionary.getBytes());
    }

    private void writeIdList() {
        if (storedIds.isEmpty()) {
            state.deleteRecord(Table.DICTIONARIES, ID_LIST_KEY);
            return;
        }
        var writer = new ByteWriter();
        writer.writeLongs(storedIds);
        state.putRecord(Table.DICTIONARIES, ID_LIST_KEY, writer.toByteArray());
    }

    private void streamDictionaryIfMissing(long id) {
        if (!targetSequences.containsKey(id)) {

            state.appendMutation(
                    Mutation.Kind.DICTIONARY, ENTRY_KEY, Version.NONE, VersionVector.EMPTY, loadContent(id));
            targetSequences.put(id, state.getValue(HeaderField.LAST_SEQUENCE));
        }
    }

    private Content loadContent(long id) {
        return Content.ofRaw(0, state.getBodyDecoder().loadDictionary(id).getBytes());
    }

    // An earlier leader's entry in the backlog counts too, unless the target will ignore it as a duplicate.
    private void recordStreamedDictionary(Mutation entry) {
        if (entry.sequence() > targetCheckpoint) {
            long id = BodyDictionary.computeId(entry.content().body());
            targetSequences.merge(id, entry.sequence(), Math::min);
        }
    }

    private void makeDecodableAtTarget(MutationView entry) {
        if (entry.getKind() == Mutation.Kind.DICTIONARY) {
            recordStreamedDictionary(entry.toMutation());
        }
        if (!isDecodableAtTarget(entry)) {
            Mutation mutation = entry.toMutation();
            entry.wrap(mutation.withContent(state.getBodyDecoder().decodeContent(mutation.content())));
        }
    }

    private boolean isDecodableAtTarget(MutationView entry) {
        ContentView content = entry.getContent();
        if (content.getEncoding() != BodyCompressor.ENCODING) {
            return true;
        }
        long id = BodyCompressor.readDictionaryId(content);
        if (id != lastSentId) {
            lastSentId = id;
        }
        Long dictionarySequence = targetSequences.get(lastSentId);
        return dictionarySequence != null && dictionarySequence < entry.getSequence();
    }
}
