package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.server.node.SalvageDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SalvageNodeStoreTest {
    @TempDir
    Path directory;

    @Test
    void keepsEveryAnnouncedFileAcrossRestart() {
        var store = new SalvageNodeStore(directory);
        store.addFiles(2, List.of("a", "b"));
        store.addFiles(2, List.of("a"));
        store.addFiles(3, List.of());
        store.storeChangedNodes();

        var reopened = new SalvageNodeStore(directory);

        assertThat(reopened.listNodes()).containsExactly(2, 3);
        assertThat(reopened.listFiles(2)).containsExactly("a", "b");
        assertThat(reopened.listFiles(3)).isEmpty();
    }

    @Test
    void keepsFileThatWasAnnouncedDuringQuery() {
        var store = new SalvageNodeStore(directory);
        store.addFiles(2, List.of("queried", "later"));

        store.replaceFiles(2, List.of("queried"), List.of(), false);
        assertThat(store.listFiles(2)).containsExactly("later");

        store.replaceFiles(2, List.of("later"), List.of(), false);
        assertThat(store.listNodes()).isEmpty();
    }

    @Test
    void readsNodesWithoutFileNames() throws IOException {
        Files.writeString(directory.resolve("salvage-holders.json"), "{\"nodes\": [2]}");

        assertThat(new SalvageNodeStore(directory).listFiles(2)).containsExactly(SalvageDirectory.UNNAMED_FILES);
    }
}
