package io.twinsite.tools.cli;

import io.twinsite.model.CollectionName;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --collection} mixin. */
final class CollectionOptions {
    @Option(
            names = "--collection",
            paramLabel = "[SCOPE.]NAME",
            description = "The collection. Without it, a key or key prefix refers to the default collection.")
    private @Nullable String text;

    @Nullable
    CollectionName findCollection() {
        return text == null ? null : CollectionName.parse(text);
    }

    CollectionName getCollection() {
        return Objects.requireNonNullElse(findCollection(), CollectionName.DEFAULT);
    }
}
