package io.twinsite.tools.cli;

import io.twinsite.model.CollectionName;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.tools.api.CollectionClient;
import io.twinsite.tools.terminal.Table;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "collection", description = "List or create scopes and collections.")
final class CollectionCommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(name = "list", description = "List a site's scopes and collections.")
    void listCollections(@Mixin SiteOptions site, @Mixin OutputOptions output) {
        try (var client = site.connectToSiteOrAny(clusterOptions)) {
            output.printResult(new CollectionClient(client).fetchCollections(), CollectionCommand::printList);
        }
    }

    @Command(
            name = "create",
            description = "Create collections and their scopes, unless they exist. They cannot be dropped.")
    void createCollections(
            @Parameters(paramLabel = "[SCOPE.]NAME", arity = "1..*") List<String> names,
            @Mixin SiteOptions site,
            @Mixin OutputOptions output) {
        List<CollectionName> collections =
                names.stream().map(CollectionName::parse).toList();
        try (var client = site.connectToSite(clusterOptions)) {
            var collectionClient = new CollectionClient(client);
            collections.forEach(collectionClient::createIfAbsent);
            output.printResult(collectionClient.fetchCollections(), CollectionCommand::printList);
        }
    }

    private static void printList(CollectionList list) {
        var table = new Table("SCOPE", "COLLECTION");
        for (CollectionList.Scope scope : list.scopes()) {
            (scope.collections().isEmpty() ? List.of("(none)") : scope.collections())
                    .forEach(name -> table.addRow(scope.name(), name));
        }
        table.print();
    }
}
