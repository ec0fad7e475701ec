package io.twinsite.server.collection;

import static io.twinsite.model.CollectionName.DEFAULT_NAME;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.CollectionList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of scopes and collections, in the order in which a site learned of them.
 *
 * <p>The KV protocol addresses a collection by a number, which nothing stores. It is a hash of the name, so the sites
 * agree on it. If an earlier entry has that number, it is the next free one, so appending entries changes no ID.
 */
public final class CollectionManifest {
    public static final int DEFAULT_ID = 0;

    /** Holds each site's manifest. No manifest lists it, so clients cannot address it. */
    public static final CollectionName SYSTEM_COLLECTION = CollectionName.of("_system", "_manifest");

    public static final CollectionManifest EMPTY = new CollectionManifest(List.of());

    private static final int FORMAT_VERSION = 1;

    /** The SDKs treat lower IDs as reserved. */
    private static final int FIRST_ID = 8;

    /** An ID then takes four bytes of a request's key, which leaves 246 as in Couchbase. */
    private static final int ID_COUNT = (1 << 28) - FIRST_ID;

    private final List<String> entries;
    private final SortedMap<String, SortedSet<String>> collectionsByScope = new TreeMap<>();
    private final Map<CollectionName, Integer> idsByCollection = new HashMap<>();
    private final IntObjectMap<CollectionName> collectionsById = new IntObjectHashMap<>();

    /** Each of {@code entries} is {@code SCOPE} or {@code SCOPE.COLLECTION}. */
    record Stored(int formatVersion, List<String> entries) {}

    private CollectionManifest(Collection<String> entries) {
        this.entries = List.copyOf(entries);
        addCollection(CollectionName.DEFAULT, DEFAULT_ID);
        for (String entry : entries) {
            if (entry.contains(".")) {
                var collection = CollectionName.parse(entry);
                addCollection(collection, findFreeId(collection));
            } else {
                collectionsByScope.putIfAbsent(entry, new TreeSet<>());
            }
        }
    }

    /** Returns the key of the manifest that only {@code site} writes. Both keys are in one partition. */
    static Key getKey(Site site) {
        return Key.of(SYSTEM_COLLECTION, site == Site.EAST ? "east-180" : "west-147");
    }

    static CollectionManifest fromBytes(byte[] json) {
        Stored stored = ApiJson.fromBytes(json, Stored.class);
        if (stored.formatVersion() != FORMAT_VERSION) {
            throw new MalformedDataException("unknown manifest format: format_version=" + stored.formatVersion());
        }
        return new CollectionManifest(stored.entries());
    }

    byte[] toBytes() {
        return ApiJson.toBytes(new Stored(FORMAT_VERSION, entries));
    }

    /** Appends what {@code additions} has and this manifest lacks. */
    public CollectionManifest withEntries(CollectionList additions) {
        var newEntries = new LinkedHashSet<String>();
        for (CollectionList.Scope scope : additions.scopes()) {
            if (!hasScope(scope.name())) {
                newEntries.add(requireUnreservedName("scope", scope.name()));
            }
            for (CollectionName collection : scope.listCollections()) {
                if (findId(collection) == null) {
                    requireUnreservedName("collection", collection.getName());
                    newEntries.add(collection.toString());
                }
            }
        }
        return appendEntries(newEntries);
    }

    CollectionManifest withEntries(CollectionManifest other) {
        return appendEntries(other.entries);
    }

    /** Returns the number of scopes and collections besides the default ones, which only rises. */
    public int getEntryCount() {
        return entries.size();
    }

    public boolean hasScope(String scope) {
        return collectionsByScope.containsKey(scope);
    }

    /** Requires {@link #hasScope}. */
    public int getScopeId(String scope) {
        return scope.equals(DEFAULT_NAME) ? DEFAULT_ID : FIRST_ID + entries.indexOf(scope);
    }

    public @Nullable String findScope(int id) {
        return collectionsByScope.keySet().stream()
                .filter(scope -> getScopeId(scope) == id)
                .findFirst()
                .orElse(null);
    }

    public @Nullable Integer findId(CollectionName collection) {
        return idsByCollection.get(collection);
    }

    public @Nullable CollectionName findCollection(int id) {
        return collectionsById.get(id);
    }

    public CollectionList toList() {
        var scopes = new ArrayList<CollectionList.Scope>();
        collectionsByScope.forEach((scope, names) -> scopes.add(new CollectionList.Scope(scope, List.copyOf(names))));
        return new CollectionList(scopes);
    }

    /** Returns the manifest in the format of the Couchbase SDKs. */
    public byte[] toSdkJson() {
        var root = ApiJson.MAPPER.createObjectNode().put("uid", Integer.toHexString(getEntryCount()));
        var scopeArray = root.putArray("scopes");
        for (CollectionList.Scope scope : toList().scopes()) {
            var collectionArray = scopeArray
                    .addObject()
                    .put("name", scope.name())
                    .put("uid", Integer.toHexString(getScopeId(scope.name())))
                    .putArray("collections");
            for (CollectionName collection : scope.listCollections()) {
                collectionArray
                        .addObject()
                        .put("name", collection.getName())
                        .put("uid", Integer.toHexString(idsByCollection.getOrDefault(collection, DEFAULT_ID)))
                        .put("maxTTL", 0)
                        .put("history", false);
            }
        }
        return ApiJson.toBytes(root);
    }

    private CollectionManifest appendEntries(Collection<String> newEntries) {
        var allEntries = new LinkedHashSet<>(entries);
        return allEntries.addAll(newEntries) ? new CollectionManifest(allEntries) : this;
    }

    private int findFreeId(CollectionName collection) {
        int index = Math.floorMod(collection.getHash(), ID_COUNT);
        while (collectionsById.containsKey(FIRST_ID + index)) {
            index = (index + 1) % ID_COUNT;
        }
        return FIRST_ID + index;
    }

    private void addCollection(CollectionName collection, int id) {
        collectionsByScope
                .computeIfAbsent(collection.getScope(), _ -> new TreeSet<>())
                .add(collection.getName());
        idsByCollection.put(collection, id);
        collectionsById.put(id, collection);
    }

    private static String requireUnreservedName(String parameter, String name) {
        if (name.startsWith("_") || name.startsWith("%")) {
            throw new MalformedDataException(
                    "%1$s must not start with '_' or '%%': %1$s=%2$s".formatted(parameter, name));
        }
        return name;
    }
}
