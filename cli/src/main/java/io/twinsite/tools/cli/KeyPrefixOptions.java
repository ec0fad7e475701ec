package io.twinsite.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Validation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code --collection} and {@code --key-prefix} mixin of the commands that copy documents. */
final class KeyPrefixOptions {
    @Option(
            names = "--key-prefix",
            paramLabel = "PREFIX",
            description = "Only the documents whose key starts with this.")
    private @Nullable String prefix;

    @Mixin
    private final CollectionOptions collection = new CollectionOptions();

    /** Refuses an empty prefix, so that an unset shell variable does not select every document. */
    @Nullable
    KeyPrefix getPrefix() {
        if (prefix == null) {
            return collection.findCollection() == null ? null : KeyPrefix.of(collection.getCollection(), "");
        }
        Validation.requireInRange("key_prefix_bytes", prefix.getBytes(UTF_8).length, 1, Limits.MAX_KEY_BYTES);
        return KeyPrefix.of(collection.getCollection(), prefix);
    }
}
