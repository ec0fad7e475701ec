package io.twinsite.partition.testing;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Builds the requests that tests submit. */
public final class Requests {
    private Requests() {}

    public static Request.Write createPut(Key key, String body) {
        return createPut(key, body, Condition.NONE);
    }

    public static Request.Write createPut(Key key, String body, Condition condition) {
        return new Request.Write(key, new Update.Put(0, toBytes(body)), condition);
    }

    public static Request.Write createDelete(Key key, Condition condition) {
        return new Request.Write(key, new Update.Delete(), condition);
    }

    public static Request.Write createEdit(Key key, AttributeEdit... edits) {
        return new Request.Write(key, new Update.Edit(List.of(edits), null), Condition.EXISTS);
    }

    /** Sets the local attribute {@code _import}, and rewrites the body unless {@code body} is null. */
    public static Request.Write createImport(Key key, String body, Condition condition) {
        var edits = List.of(AttributeEdit.ofUpsert("_import", "{\"run\":1}"));
        return new Request.Write(key, new Update.Edit(edits, body == null ? null : toBytes(body)), condition);
    }

    public static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    public static String toText(Content content) {
        return new String(content.body(), StandardCharsets.UTF_8);
    }
}
