package io.twinsite.server.gateway;

import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.scan.PartitionPage;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Builds the write that replaces a document's body, flags, user attributes and expiry time at once. */
public final class ContentWrites {

    private ContentWrites() {}

    /** Returns the condition that the document is still {@code current}, which is null if it was absent. */
    public static Condition getUnchangedCondition(Response.@Nullable Found current) {
        return current == null || current.document().metadata().deleted()
                ? Condition.ABSENT
                : Condition.ofCas(current.document().metadata().cas());
    }

    public static Request.Write createWrite(Key key, Content content, Condition condition) {
        return new Request.Write(key, createReplacement(content), condition)
                .withExpiry(Expiry.ofTime(content.expiryMillis()));
    }

    /** Decodes a format version and a raw content, or throws {@link MalformedDataException}. */
    public static Content decodeContent(byte[] body) {
        ByteReader reader = PartitionPage.createVersionedReader(body);
        Content content = Content.readFrom(reader);
        if (reader.hasRemaining() || content.encoding() != Content.RAW) {
            throw new MalformedDataException("expected one uncompressed content: encoding=%d, trailing_bytes=%d"
                    .formatted(content.encoding(), reader.getRemainingBytes()));
        }
        for (String name : content.userAttributes().toMap().keySet()) {
            if (Attributes.isLocalName(name)) {
                throw new MalformedDataException("attribute is site-local: name=" + name);
            }
        }
        return content;
    }

    /** Returns an update that needs no condition. */
    private static Update createReplacement(Content content) {
        if (content.userAttributes().equals(Attributes.EMPTY)) {
            return new Update.Put(content.flags(), content.body());
        }
        var jsonByName = content.userAttributes().toMap();
        var edits = new ArrayList<AttributeEdit>();
        jsonByName.forEach((name, json) -> edits.add(AttributeEdit.ofUpsert(AttributeRules.quoteName(name), json)));
        return new Update.Edit(edits, content.body(), false, content.flags(), /* clearsUserAttributes= */ true);
    }
}
