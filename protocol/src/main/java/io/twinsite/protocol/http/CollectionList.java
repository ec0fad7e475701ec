package io.twinsite.protocol.http;

import io.twinsite.model.CollectionName;
import java.util.List;

/** Scopes with the names of their collections. */
public record CollectionList(List<Scope> scopes) {
    public record Scope(String name, List<String> collections) {
        public Scope {
            CollectionName.requireValidName("scope", name);
            collections = List.copyOf(collections);
        }

        public List<CollectionName> listCollections() {
            return collections.stream()
                    .map(collection -> CollectionName.of(name, collection))
                    .toList();
        }
    }

    public CollectionList {
        scopes = List.copyOf(scopes);
    }

    public static CollectionList ofScope(String scope) {
        return new CollectionList(List.of(new Scope(scope, List.of())));
    }

    public static CollectionList ofCollection(CollectionName collection) {
        return new CollectionList(List.of(new Scope(collection.getScope(), List.of(collection.getName()))));
    }

    public List<CollectionName> listCollections() {
        return scopes.stream()
                .flatMap(scope -> scope.listCollections().stream())
                .toList();
    }
}
