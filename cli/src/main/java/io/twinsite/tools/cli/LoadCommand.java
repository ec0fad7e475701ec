package io.twinsite.tools.cli;

import static io.twinsite.tools.terminal.Quantities.formatCount;
import static io.twinsite.tools.terminal.Quantities.formatMillis;

import io.twinsite.model.CollectionName;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.BulkLoader;
import io.twinsite.tools.load.ContentClient;
import io.twinsite.tools.load.DocumentFields;
import io.twinsite.tools.load.LoadResult;
import io.twinsite.tools.load.RecordReader;
import io.twinsite.tools.terminal.ProgressBar;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        description = {
            "Load documents from a JSON Lines file; existing keys are skipped unless --overwrite.",
            "Each line is {\"key\": \"pallet-7\", \"body\": {...}}. The load stops at the first bad record."
        })
final class LoadCommand implements Callable<Integer> {
    private static final Path STANDARD_INPUT = Path.of("-");

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final SiteOptions site = new SiteOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "FILE", description = "UTF-8 JSON Lines or a JSON array, or - for standard input.")
    private Path file = STANDARD_INPUT;

    @Option(
            names = "--key-field",
            paramLabel = "NAME",
            description = "Store each whole line, keyed by this top-level field.")
    private @Nullable String keyField;

    @Option(
            names = "--added-key-field",
            paramLabel = "NAME",
            description = "Like --key-field, but remove the field, which `cbexport --include-key` added.")
    private @Nullable String addedKeyField;

    @Option(
            names = "--scope-field",
            paramLabel = "NAME",
            description = "Take each whole document's scope from this field, and remove it.")
    private @Nullable String scopeField;

    @Option(
            names = "--collection-field",
            paramLabel = "NAME",
            description = "Take each whole document's collection from this field, and remove it.")
    private @Nullable String collectionField;

    @Mixin
    private final ShareOptions shareOptions = new ShareOptions();

    @Option(
            names = "--collection",
            paramLabel = "[SCOPE.]NAME",
            description = "The collection of lines that name none. A missing collection is created.")
    private @Nullable String collection;

    @Option(names = "--overwrite", description = "Replace existing documents, and accept deletes.")
    private boolean overwrite;

    @Option(
            names = "--allow-incomplete",
            description = "Accept a part of an export: its first line without its last, or an empty input.")
    private boolean allowsIncomplete;

    @Override
    public Integer call() throws IOException {
        LoadResult result;
        try (InputStream input = file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file.toFile())) {
            var reader = new RecordReader(input, selectFields());
            reader.setDefaultCollection(CollectionName.parseOrDefault(collection));
            reader.setAllowsIncomplete(allowsIncomplete);
            result = loadRecords(reader, Files.isRegularFile(file) ? Files.size(file) : 0);
        }
        output.printResult(result, formatResult(result));
        if (result.error() != null) {
            throw new ToolException("the load failed: %s: %s".formatted(file, result.error()));
        }
        return ExitCode.OK;
    }

    private @Nullable DocumentFields selectFields() {
        if (keyField != null && addedKeyField != null) {
            throw new IllegalArgumentException("pass either --key-field or --added-key-field");
        }
        String field = keyField == null ? addedKeyField : keyField;
        if (field == null && (scopeField != null || collectionField != null)) {
            throw new IllegalArgumentException(
                    "--scope-field and --collection-field need --added-key-field or --key-field");
        }
        return field == null ? null : new DocumentFields(field, addedKeyField != null, scopeField, collectionField);
    }

    private LoadResult loadRecords(RecordReader reader, long fileBytes) throws IOException {
        Share share = shareOptions.parseShare();
        ClusterFile cluster = clusterOptions.readClusterFile();
        try (var client = new ContentClient(cluster, site.resolveSite(clusterOptions));
                var progressBar = new ProgressBar()) {
            var loader = new BulkLoader(client::sendWrite, overwrite);
            int partitionCount = client.getPartitionCount();
            loader.setKeyFilter(key -> share.hasItem(key.getPartition(partitionCount)));
            return loader.loadRecords(
                    reader,
                    count -> progressBar.updateProgress(
                            reader.getReadByteCount(), fileBytes, () -> formatCount(count) + " records"));
        }
    }

    private static String formatResult(LoadResult result) {
        String summary = "Loaded %s documents in %s."
                .formatted(formatCount(result.loadedCount()), formatMillis(result.elapsedMillis()));
        if (result.deletedCount() > 0) {
            summary += " Applied %s deletes.".formatted(formatCount(result.deletedCount()));
        }
        if (result.repeatedCount() > 0) {
            summary +=
                    " %s replaced an earlier record of their key; if they are from different collections, pass --collection-field."
                            .formatted(formatCount(result.repeatedCount()));
        }
        if (result.retriedCount() > 0) {
            summary += " %s writes got no answer at first.".formatted(formatCount(result.retriedCount()));
        }
        if (result.supersededCount() > 0) {
            summary += " Kept another client's concurrent write to %s keys, such as %s."
                    .formatted(formatCount(result.supersededCount()), String.join(", ", result.supersededKeys()));
        }
        return result.skippedCount() == 0
                ? summary
                : "%s Skipped %s whose key exists; --overwrite replaces them, unless their source_timestamp is older. The first: %s"
                        .formatted(
                                summary, formatCount(result.skippedCount()), String.join(", ", result.skippedKeys()));
    }
}
