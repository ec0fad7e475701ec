package io.twinsite.server.membership;

import io.twinsite.files.RedundantFile;
import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a node's {@link MemberTable}, and repairs a damaged file from its copy. */
final class MemberFile {
    private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);

    private final RedundantFile storage;

    MemberFile(Path file) {
        storage = new RedundantFile(file);
    }

    MemberTable readTable() {
        try {
            if (storage.restoreFromCopy()) {
                LOG.warn("restored the member list from its copy: file={}", storage.file());
            }
            if (!Files.exists(storage.file())) {
                return MemberTable.EMPTY;
            }
            MemberTable table = parseTable();
            storage.renewCopy();
            return table;
        } catch (IOException e) {
            throw new ConfigException(storage.file() + ": cannot repair: " + e);
        }
    }

    void writeTable(MemberTable table) {
        try {
            storage.writeText(ConfigFiles.format(table));
        } catch (IOException e) {
            throw new ConfigException(storage.file() + ": cannot write: " + e);
        }
    }

    private MemberTable parseTable() {
        try {
            return ConfigFiles.read(storage.file(), MemberTable.class);
        } catch (ConfigException e) {
            throw new ConfigException(e.getMessage()
                    + "; if the file is damaged, replace it with that of another node, and keep all other files");
        }
    }
}
