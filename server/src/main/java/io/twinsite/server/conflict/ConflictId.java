package io.twinsite.server.conflict;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.CollectionName;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a conflict record. The text form is {@code BASE64URL(key).origin.timestamp}, followed by
 * {@code .BASE64URL(collection)} unless that is the default.
 */
public record ConflictId(Key key, Version loserVersion) {
    private static final Pattern SYNTAX = Pattern.compile("([\\w-]+)\\.(\\w+)\\.(\\d+)(?:\\.([\\w-]+))?");

    public static ConflictId fromRecord(ConflictRecord conflict) {
        return new ConflictId(conflict.key(), conflict.loserVersion());
    }

    public static ConflictId parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected the ID of a conflict record: value=" + text);
        }
        var collection = matcher.group(4) == null
                ? CollectionName.DEFAULT
                : CollectionName.parse(new String(Base64.getUrlDecoder().decode(matcher.group(4)), UTF_8));
        return new ConflictId(
                new Key(collection, Base64.getUrlDecoder().decode(matcher.group(1))),
                new Version(Long.parseLong(matcher.group(3)), Site.fromName(matcher.group(2))));
    }

    @Override
    public String toString() {
        var encoder = Base64.getUrlEncoder().withoutPadding();
        String collection = key.getCollection().formatUnlessDefault();
        return encoder.encodeToString(key.getBytes()) + "."
                + loserVersion.site().getName() + "." + loserVersion.timestamp()
                + (collection == null ? "" : "." + encoder.encodeToString(collection.getBytes(UTF_8)));
    }
}
