package io.twinsite.server.api;

import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import java.util.ArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the write that replaces a document's body, flags and user attributes at once. */
final class ContentWrites {
    /** What an {@link Update.Edit} of an absent document starts from. */
    private static final Content ABSENT_CONTENT = Content.ofRaw(Content.JSON_FLAGS, new byte[0]);

    private ContentWrites() {}

    /** Returns the condition that the document is still {@code current}, which is null if it was absent. */
    static Condition getUnchangedCondition(Response.@Nullable Found current) {
        return current == null || current.document().metadata().deleted()
                ? Condition.ABSENT
                : Condition.ofCas(current.document().metadata().cas());
    }

    /** Returns a write of {@code content} that requires the document to be still {@code current}. */
    static Request.Write createWrite(
            Key key, Content content, Response.@Nullable Found current, ClusterVersion clusterVersion) {
        return new Request.Write(
                key, createReplacement(content, () -> current, clusterVersion), getUnchangedCondition(current));
    }

    /**
     * Returns an update that needs no condition. Before cluster version 3 it removes the user attributes by name, so one
     * that is added after {@code currentReader} has run stays.
     */
    static Update createReplacement(
            Content content, Supplier<Response.@Nullable Found> currentReader, ClusterVersion clusterVersion) {
        if (content.userAttributes().equals(Attributes.EMPTY)) {
            return new Update.Put(content.flags(), content.body());
        }
        var jsonByName = content.userAttributes().toMap();
        var edits = new ArrayList<AttributeEdit>();
        jsonByName.forEach((name, json) -> edits.add(AttributeEdit.ofUpsert(AttributeRules.quoteName(name), json)));
        if (clusterVersion.isActive(ClusterVersion.V3)) {
            return new Update.Edit(edits, content.body(), false, content.flags(), /* clearsUserAttributes= */ true);
        }
        Response.Found current = currentReader.get();
        Content currentContent =
                current == null || current.document().metadata().deleted()
                        ? ABSENT_CONTENT
                        : current.document().content();
        for (String name : currentContent.userAttributes().toMap().keySet()) {
            if (!jsonByName.containsKey(name)) {
                // The upsert lets the removal succeed even if another write has removed the attribute since.
                edits.add(AttributeEdit.ofUpsert(AttributeRules.quoteName(name), "0"));
                edits.add(AttributeEdit.ofRemove(AttributeRules.quoteName(name)));
            }
        }
        if (content.flags() == currentContent.flags() && !clusterVersion.isActive(ClusterVersion.V2)) {
            return new Update.Edit(edits, content.body());
        }
        return new Update.Edit(edits, content.body(), false, content.flags());
    }
}
