package io.twinsite.tools.backup;

import io.twinsite.files.Directories;
import io.twinsite.tools.Share;
import io.twinsite.tools.backup.RestoreReport.KeySample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The files by which the shares of an unfinished backup learn that all have ended. Requires {@link WriterLock#lockManifests}. */
record ShareResults(Path directory, Share share, int partitionCount) {
    private static final String PREFIX = "share-";

    /** Removes this share's earlier result, and those of any other division, which may cover the same partitions. */
    void startShare() throws IOException {
        Directories.createDirectories(directory.toAbsolutePath());
        try (var files = Files.newDirectoryStream(directory, PREFIX + "*")) {
            for (Path file : files) {
                if (file.equals(getFile(share.index())) || !file.toString().endsWith(getSuffix())) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns the missing keys of all shares, or null if one has not ended. */
    @Nullable
    KeySample finishShare(KeySample missingKeys) throws IOException {
        BackupDirectory.writeJson(getFile(share.index()), missingKeys);
        List<KeySample> samples = IntStream.range(0, share.count())
                .mapToObj(index -> BackupDirectory.readJson(getFile(index), KeySample.class))
                .flatMap(Optional::stream)
                .toList();
        return samples.size() < share.count() ? null : samples.stream().reduce(KeySample.EMPTY, KeySample::withSample);
    }

    private Path getFile(int index) {
        return directory.resolve(PREFIX + (index + 1) + getSuffix());
    }

    private String getSuffix() {
        return "-of-" + share.count() + "-" + partitionCount;
    }
}
