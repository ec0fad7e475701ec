package io.twinsite.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scope and name of a collection, which are also its identity in every stored and replicated format. Two sites
 * therefore agree on it without communicating. The default collection sorts first.
 */
public final class CollectionName implements Comparable<CollectionName> {
    /** The name of the default scope, and of the default collection in it. */
    public static final String DEFAULT_NAME = "_default";

    public static final int MAX_NAME_LENGTH = 251;
    public static final int MAX_TEXT_LENGTH = 2 * MAX_NAME_LENGTH + 1;

    private static final Pattern NAME_SYNTAX = Pattern.compile("[\\w%%-]{1,%d}".formatted(MAX_NAME_LENGTH));

    public static final CollectionName DEFAULT = new CollectionName(DEFAULT_NAME, DEFAULT_NAME);

    // Lets views decode a name without allocating. Races are harmless, because all fields are final.
    private static final @Nullable CollectionName[] DECODED_NAMES = new CollectionName[4096];

    private final String scope;
    private final String name;
    private final byte[] encoding;
    private final long hash;

    private CollectionName(String scope, String name) {
        this.scope = requireValidName("scope", scope);
        this.name = requireValidName("collection", name);
        String textInDefaultScope = name.equals(DEFAULT_NAME) ? "" : name;
        this.encoding = (scope.equals(DEFAULT_NAME) ? textInDefaultScope : toString()).getBytes(ISO_8859_1);
        this.hash = encoding.length == 0
                ? 0
                : ByteBuffer.wrap(Checksums.createSha256().digest(encoding)).getLong();
    }

    /** Throws {@link MalformedDataException} if either name is invalid. */
    public static CollectionName of(String scope, String name) {
        var collection = new CollectionName(scope, name);
        return collection.encoding.length == 0 ? DEFAULT : collection;
    }

    /** Parses {@code SCOPE.COLLECTION}, or {@code COLLECTION} for one in the default scope. */
    public static CollectionName parse(String text) {
        int dotIndex = text.indexOf('.');
        return of(dotIndex < 0 ? DEFAULT_NAME : text.substring(0, dotIndex), text.substring(dotIndex + 1));
    }

    /** The counterpart of {@link #formatUnlessDefault}. */
    public static CollectionName parseOrDefault(@Nullable String text) {
        return text == null ? DEFAULT : parse(text);
    }

    /** Returns {@code value}, or throws {@link MalformedDataException} if no scope or collection can have that name. */
    public static String requireValidName(String parameter, String value) {
        if (!NAME_SYNTAX.matcher(value).matches()) {
            throw new MalformedDataException("%s must be 1 to %d letters, digits, '_', '-' or '%%': value=%s"
                    .formatted(parameter, MAX_NAME_LENGTH, value));
        }
        return value;
    }

    /** Allocates only for a name that was not read recently. */
    public static CollectionName readFrom(ByteReader reader) {
        int length = reader.readVarInt();
        int offset = reader.skipBytes(length);
        if (length == 0) {
            return DEFAULT;
        }
        byte[] buffer = reader.getBuffer();
        int slot = Checksums.computeCrc32c(buffer, offset, length) & (DECODED_NAMES.length - 1);
        CollectionName collection = DECODED_NAMES[slot];
        if (collection == null
                || !Arrays.equals(
                        buffer, offset, offset + length, collection.encoding, 0, collection.encoding.length)) {
            collection = parse(new String(buffer, offset, length, ISO_8859_1));
            DECODED_NAMES[slot] = collection;
        }
        return collection;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(encoding);
    }

    /** Returns the value of the {@code collection} member in JSON documents, which omit the default. */
    public @Nullable String formatUnlessDefault() {
        return isDefault() ? null : toString();
    }

    public String getScope() {
        return scope;
    }

    public String getName() {
        return name;
    }

    @SuppressWarnings("ReferenceEquality") // No other instance has the default names.
    public boolean isDefault() {
        return this == DEFAULT;
    }

    /** Returns the length of the stored name, which omits the default scope. */
    public int getSizeBytes() {
        return encoding.length;
    }

    /** Returns the value that every hash of a key is XORed with: 0 for the default. It is part of the disk format. */
    public long getHash() {
        return hash;
    }

    @Override
    public int compareTo(CollectionName other) {
        return Arrays.compareUnsigned(encoding, other.encoding);
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof CollectionName collection
                        && hash == collection.hash
                        && Arrays.equals(encoding, collection.encoding));
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public String toString() {
        return scope + "." + name;
    }
}
