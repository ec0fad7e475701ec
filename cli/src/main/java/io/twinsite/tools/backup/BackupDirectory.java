package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MappingIterator;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.twinsite.files.AtomicFiles;
import io.twinsite.files.ChecksummedFiles;
import io.twinsite.model.Checksums;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** A directory with one numbered subdirectory per backup. */
public record BackupDirectory(Path root) {
    private static final String SUBDIRECTORY_PREFIX = "backup-";
    static final String MANIFEST_NAME = "manifest";

    private record FormatHeader(int formatVersion) {}

    /** Returns the IDs of all backups, finished or not, in ascending order. */
    public List<Integer> listIds() throws IOException {
        if (Files.isRegularFile(root)) {
            throw new ToolException("expected a backup directory, not a file; `load` reads exports: path=" + root);
        }
        if (Files.exists(root.resolve(MANIFEST_NAME))) {
            throw new ToolException("the directory is a single backup; pass its parent: directory=" + root);
        }
        try (var paths = Files.list(root)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches(SUBDIRECTORY_PREFIX + "[0-9]{6}"))
                    .map(name -> Integer.parseInt(name.substring(SUBDIRECTORY_PREFIX.length())))
                    .filter(this::isStarted)
                    .sorted()
                    .toList();
        }
    }

    /** A {@code create} that fails to write its first manifest leaves a subdirectory with at most a temporary file. */
    private boolean isStarted(int backupId) {
        try (var paths = Files.list(getPath(backupId, ""))) {
            return paths.anyMatch(path -> !path.toString().endsWith(".tmp"));
        } catch (IOException _) {
            // Reading the manifest reports the damage.
            return true;
        }
    }

    Path getPath(int backupId, String name) {
        return root.resolve(SUBDIRECTORY_PREFIX + String.format(Locale.ROOT, "%06d", backupId))
                .resolve(name);
    }

    Path getPath(BackupFile file) {
        return getPath(file.backupId(), file.name());
    }

    Manifest readManifest(int backupId) {
        Path path = getPath(backupId, MANIFEST_NAME);
        String json = ChecksummedFiles.readText(path).orElseThrow(() -> new DamagedBackupException(path));
        int formatVersion = ApiJson.fromString(json, FormatHeader.class).formatVersion();
        if (formatVersion < 1 || formatVersion > Manifest.FORMAT_VERSION) {
            throw new ToolException("the backup needs a newer release: file=%s, format_version=%d, supported=%d"
                    .formatted(path, formatVersion, Manifest.FORMAT_VERSION));
        }
        return ApiJson.fromString(json, Manifest.class);
    }

    /** Returns nothing if the manifest is missing or damaged. */
    Optional<Manifest> findManifest(int backupId) {
        try {
            return Optional.of(readManifest(backupId));
        } catch (DamagedBackupException _) {
            return Optional.empty();
        }
    }

    /** Returns the contents of a finished backup whose conflict file has its checksum. */
    Optional<Manifest.Contents> findIntactConflictLog(int backupId) {
        return findManifest(backupId)
                .map(Manifest::contents)
                .filter(contents -> isIntact(contents.conflictFile(), /* readsContent= */ true));
    }

    /** Reads values instead of lines, because a record of release 0.2.0 keeps the line breaks of its attributes. */
    void readConflicts(BackupFile file, Consumer<ConflictJson> consumer) throws IOException {
        try (var reader = new EscapedWhitespaceReader(new InputStreamReader(
                        new ZstdInputStreamNoFinalizer(Files.newInputStream(getPath(file))), UTF_8));
                MappingIterator<ConflictExportLine> values =
                        ApiJson.MAPPER.readerFor(ConflictExportLine.class).readValues(reader)) {
            while (values.hasNextValue()) {
                ConflictJson conflict = values.nextValue().conflict();
                if (conflict != null) {
                    consumer.accept(conflict);
                }
            }
        }
    }

    void writeManifest(Manifest manifest) throws IOException {
        writeJson(getPath(manifest.id(), MANIFEST_NAME), manifest);
    }

    static void writeJson(Path path, Object value) throws IOException {
        ChecksummedFiles.writeText(path, new String(ApiJson.toBytes(value), UTF_8) + "\n");
    }

    /** Makes the content of a written file durable, and returns its size and checksum. */
    BackupFile syncFile(int backupId, String name) throws IOException {
        return syncFile(backupId, name, computeSha256(getPath(backupId, name)));
    }

    BackupFile syncFile(int backupId, String name, String sha256) throws IOException {
        Path path = getPath(backupId, name);
        try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        return new BackupFile(backupId, name, Files.size(path), sha256);
    }

    /** Writes a file that other partitions or machines may write too, with the same content. */
    BackupFile writeSharedFile(int backupId, String name, byte[] bytes) throws IOException {
        var file = new BackupFile(
                backupId,
                name,
                bytes.length,
                HexFormat.of().formatHex(Checksums.createSha256().digest(bytes)));
        if (!isIntact(file, /* readsContent= */ true)) {
            AtomicFiles.writeBytes(getPath(file), bytes);
        }
        return file;
    }

    /** Returns nothing if the file of {@link #writeJson} is missing or damaged. */
    static <T> Optional<T> readJson(Path path, Class<T> type) {
        return ChecksummedFiles.readText(path).map(json -> ApiJson.fromString(json, type));
    }

    /** Throws {@link DamagedBackupException} unless {@code file} has its size and, if {@code readsContent}, its checksum. */
    void checkFile(BackupFile file, boolean readsContent) {
        if (!isIntact(file, readsContent)) {
            throw new DamagedBackupException(getPath(file));
        }
    }

    boolean isIntact(BackupFile file, boolean readsContent) {
        Path path = getPath(file);
        try {
            return Files.size(path) == file.sizeBytes()
                    && (!readsContent || computeSha256(path).equals(file.sha256()));
        } catch (IOException _) {
            return false;
        }
    }

    private static String computeSha256(Path path) throws IOException {
        try (var input = new DigestInputStream(Files.newInputStream(path), Checksums.createSha256())) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }
}
