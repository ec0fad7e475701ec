package io.twinsite.protocol.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;

/**
 * One operation of a {@link KvOpcode#LOOKUP_IN} or {@link KvOpcode#MUTATE_IN} request.
 *
 * @param path empty for an operation on the whole body
 * @param value empty for a lookup
 */
public record PathSpec(int operation, int flags, String path, byte[] value) {
    public static final int GET_BODY = 0x00;
    public static final int SET_BODY = 0x01;
    public static final int REMOVE_DOCUMENT = 0x04;
    public static final int GET = 0xc5;
    public static final int EXISTS = 0xc6;
    public static final int INSERT = 0xc7;
    public static final int UPSERT = 0xc8;
    public static final int REMOVE = 0xc9;
    public static final int REPLACE = 0xca;
    public static final int ARRAY_APPEND = 0xcb;
    public static final int ARRAY_PREPEND = 0xcc;
    public static final int ARRAY_INSERT = 0xcd;
    public static final int ARRAY_ADD_UNIQUE = 0xce;
    public static final int COUNTER = 0xcf;
    public static final int COUNT = 0xd2;

    public static final int FLAG_CREATE_PARENTS = 0x01;
    public static final int FLAG_ATTRIBUTE = 0x04;
    public static final int FLAG_EXPAND_MACRO = 0x10;

    public static final int MAX_SPEC_COUNT = 16;
    public static final int MAX_PATH_BYTES = 1024;

    /** In a mutation, the operation, the flags and two lengths precede a path and its value. */
    public static final int MUTATION_PREFIX_BYTES = 2 * Integer.BYTES;

    private static final int TYPICAL_SPEC_COUNT = 3;
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    /** Returns the value of a request with {@code opcode}. */
    public static byte[] encodeSpecs(int opcode, List<PathSpec> specs) {
        var writer = new ByteWriter();
        for (PathSpec spec : specs) {
            byte[] pathBytes = spec.path.getBytes(UTF_8);
            writer.writeInt(spec.operation << 24 | spec.flags << 16 | pathBytes.length);
            if (opcode == KvOpcode.MUTATE_IN) {
                writer.writeInt(spec.value.length);
            }
            writer.writeRaw(pathBytes, 0, pathBytes.length);
            writer.writeRaw(spec.value, 0, spec.value.length);
        }
        return writer.toByteArray();
    }

    /** Decodes the value of a request with {@code opcode}. */
    public static List<PathSpec> decodeSpecs(int opcode, byte[] encoded) {
        var reader = new ByteReader(encoded);
        var specs = new ArrayList<PathSpec>(TYPICAL_SPEC_COUNT);
        do {
            if (specs.size() == MAX_SPEC_COUNT) {
                throw new MalformedDataException("request has too many paths: limit=" + MAX_SPEC_COUNT);
            }
            specs.add(readSpec(opcode, encoded, reader));
        } while (reader.hasRemaining());
        return specs;
    }

    /** Returns the length of the path if the range is one upsert of an attribute without a macro, and otherwise -1. */
    public static int findAttributeUpsertPathBytes(byte[] encoded, int offset, int length) {
        if (length < MUTATION_PREFIX_BYTES) {
            return -1;
        }
        var reader = new ByteReader(encoded, offset, length);
        int prefix = reader.readInt();
        int pathLength = prefix & 0xFFFF;
        int valueLength = reader.readInt();
        boolean isUpsert = (prefix >>> 16 & ~FLAG_CREATE_PARENTS) == (UPSERT << 8 | FLAG_ATTRIBUTE);
        return isUpsert && valueLength >= 0 && valueLength == reader.getRemainingBytes() - pathLength ? pathLength : -1;
    }

    private static PathSpec readSpec(int opcode, byte[] encoded, ByteReader reader) {
        int prefix = reader.readInt();
        int pathLength = prefix & 0xFFFF;
        if (pathLength > MAX_PATH_BYTES) {
            throw new MalformedDataException(
                    "path is too long: path_bytes=%d, limit=%d".formatted(pathLength, MAX_PATH_BYTES));
        }
        int valueLength = opcode == KvOpcode.MUTATE_IN ? reader.readInt() : 0;
        String path = decodeText("path", encoded, reader.skipBytes(pathLength), pathLength);
        return new PathSpec(prefix >>> 24, (prefix >>> 16) & 0xFF, path, reader.readRaw(valueLength));
    }

    public boolean isAttribute() {
        return hasFlag(FLAG_ATTRIBUTE);
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    public String decodeValueText() {
        return decodeText("value", value, 0, value.length);
    }

    private static String decodeText(String parameter, byte[] bytes, int offset, int length) {
        // The constructor replaces malformed input, so only text with a replacement character needs the strict decoder.
        var text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes, offset, length))
                    .toString();
        } catch (CharacterCodingException _) {
            throw new MalformedDataException(parameter + " is not valid UTF-8");
        }
    }
}
