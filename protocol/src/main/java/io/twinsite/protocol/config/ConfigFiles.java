package io.twinsite.protocol.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.twinsite.files.AtomicFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads and writes configuration records. */
public final class ConfigFiles {
    private static final Set<Class<?>> TYPES_WITH_SECRETS = Set.of(Credentials.class, ClusterFile.class);
    private static final ObjectWriter WRITER = ConfigMapper.create(Path.of(""))
            .writer(new DefaultPrettyPrinter(
                            Separators.createDefaultInstance().withObjectFieldValueSpacing(Separators.Spacing.AFTER))
                    .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE));

    /** A node reads its files every second, and a new mapper takes milliseconds to inspect the record classes. */
    private static final Map<Path, JsonMapper> MAPPERS_BY_DIRECTORY = new ConcurrentHashMap<>();

    private ConfigFiles() {}

    public static <T> T read(Path file, Class<T> type) {
        return read(file, type, Map.of());
    }

    /**
     * Reads {@code file}; keys that it omits, at any depth, take their value from {@code defaults}.
     *
     * @throws ConfigException naming the file, key and value
     */
    public static <T> T read(Path file, Class<T> type, Object defaults) {
        try {
            Path directory = file.toAbsolutePath().resolveSibling("");
            return parse(file.toString(), Files.readAllBytes(file), directory, type, defaults);
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + ": no such file");
        } catch (IOException e) {
            throw new ConfigException(file + ": cannot read: " + e);
        }
    }

    /** Parses {@code json} like {@link #read}; {@code source} names its origin in error messages. */
    public static <T> T parse(String source, byte[] json, Path baseDirectory, Class<T> type, Object defaults) {
        var mapper = MAPPERS_BY_DIRECTORY.computeIfAbsent(baseDirectory, ConfigMapper::create);
        JsonNode root = mapper.valueToTree(defaults);
        try {
            JsonNode overrides = mapper.readTree(json);
            if (!overrides.isObject()) {
                throw new ConfigException(source + ": expected a JSON object");
            }
            root = mapper.readerForUpdating(root).readValue(overrides);
        } catch (IOException e) {
            // Jackson's message quotes the offending token, which may be a password.
            String position = e instanceof JsonProcessingException error && error.getLocation() != null
                    ? " at " + error.getLocation().offsetDescription()
                    : "";
            throw new ConfigException(source + ": invalid JSON or duplicate key" + position);
        }
        try {
            return mapper.treeToValue(root, type);
        } catch (JsonMappingException e) {
            throw new ConfigException(
                    source + ": " + ConfigErrors.describeError(e, root, !TYPES_WITH_SECRETS.contains(type)));
        } catch (JsonProcessingException e) {
            throw new ConfigException(source + ": " + e.getOriginalMessage());
        }
    }

    public static String format(Object value) {
        try {
            return WRITER.writeValueAsString(value) + "\n";
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Atomically replaces {@code file} with the JSON form of {@code value}, with mode 0600. */
    public static void write(Path file, Object value) {
        writeText(file, format(value));
    }

    /** Atomically replaces {@code file} with {@code text}, with mode 0600, creating its directory. */
    public static void writeText(Path file, String text) {
        try {
            AtomicFiles.writeText(file, text);
        } catch (IOException e) {
            throw new ConfigException(file + ": cannot write: " + e);
        }
    }
}
