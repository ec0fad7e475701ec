package io.twinsite.tools.cli;

import static io.twinsite.tools.terminal.Quantities.formatCount;

import io.twinsite.files.Directories;
import io.twinsite.model.CollectionName;
import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.ExportStream;
import io.twinsite.tools.load.Exporter;
import io.twinsite.tools.scan.SiteScanner;
import io.twinsite.tools.terminal.Terminal;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Write a site's documents as the JSON Lines that `load` reads.",
            "An incomplete export exits with 1, and its last line is not valid JSON."
        })
final class ExportCommand implements Callable<Integer> {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final SiteOptions site = new SiteOptions();

    @Mixin
    private final ScanOptions scanOptions = new ScanOptions();

    @Mixin
    private final KeyPrefixOptions keyPrefix = new KeyPrefixOptions();

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "New file to write, named FILE.partial until it is complete (default: standard output).")
    private @Nullable Path file;

    @Override
    public Integer call() throws IOException {
        // System.out would hide a write error.
        var standardOutput = new ExportStream(new FileOutputStream(FileDescriptor.out));
        if (file == null) {
            Runtime.getRuntime().addShutdownHook(new Thread(standardOutput::markIncompleteIfUnstarted));
        }
        try (var pages =
                scanOptions.connectToSite(clusterOptions.readClusterFile(), site.resolveSite(clusterOptions))) {
            KeyPrefix prefix = keyPrefix.getPrefix();
            if (prefix != null && !prefix.collection().isDefault()) {
                requireCollection(pages.fetchCollections(), prefix.collection());
            }
            SiteScanner scanner = scanOptions.createScanner(pages);
            long documentCount = file == null
                    ? new Exporter(scanner, standardOutput).exportDocuments(prefix)
                    : exportToFile(scanner, prefix, file.toAbsolutePath());
            Terminal.printDiagnostic("Exported %s documents.".formatted(formatCount(documentCount)));
        }
        return ExitCode.OK;
    }

    private static void requireCollection(@Nullable CollectionList collections, CollectionName collection) {
        if (collections == null || !collections.listCollections().contains(collection)) {
            throw new ToolException("collection does not exist: collection=" + collection);
        }
    }

    private static long exportToFile(SiteScanner scanner, @Nullable KeyPrefix prefix, Path file) throws IOException {
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        long documentCount;
        try (var channel = FileChannel.open(partialFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            documentCount = new Exporter(scanner, Channels.newOutputStream(channel)).exportDocuments(prefix);
            channel.force(true);
        }
        Files.move(partialFile, file);
        Directories.syncDirectory(file.resolveSibling(""));
        return documentCount;
    }
}
