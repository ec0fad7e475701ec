package io.twinsite.partition.document;

import static io.twinsite.partition.testing.Requests.createEdit;
import static io.twinsite.partition.testing.Requests.createImport;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AttributeTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);
    private final Response.Written original = east.putDocument(KEY, "original");

    @Test
    void advancesOnlyCasOnImportWithIdenticalBody() {
        var imported = east.executeRequest(createImport(KEY, "original", Condition.ofCas(original.cas())))
                .getWritten();

        assertThat(imported.version()).isEqualTo(original.version());
        assertThat(imported.vector()).isEqualTo(original.vector());
        assertThat(imported.cas()).isGreaterThan(original.cas());
        assertThat(east.getStatus().lastSequence()).isEqualTo(1);
    }

    @Test
    void treatsEveryOtherChangeAsOrdinaryWrite() {
        east.executeRequest(createImport(KEY, "changed", Condition.ofCas(original.cas())));
        east.putDocument(KEY, "changed");
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("route", "1")));

        assertThat(east.getStatus().lastSequence()).isEqualTo(4);
    }

    @Test
    void requiresCasForBodyWithLocalAttributes() {
        assertThat(east.executeRequest(createImport(KEY, "original", Condition.EXISTS))
                        .getErrorCode())
                .isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void forbidsImportOnlyEditThatChangesBody() {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), Requests.toBytes("changed"), true);

        assertThat(east.executeRequest(new Request.Write(KEY, edit, Condition.ofCas(original.cas())))
                        .getErrorCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void appliesRemoteWriteOlderThanImportWithoutLoweringCas() {
        var west = new TestSite(Site.WEST);
        west.runFor(Duration.ofSeconds(1));
        west.putDocument(KEY, "remote");
        east.runFor(Duration.ofSeconds(2));
        long importCas = east.executeRequest(createImport(KEY, null, Condition.EXISTS))
                .getWritten()
                .cas();

        TestStream.exchangeMutations(east, west);

        assertThat(east.getBody(KEY)).isEqualTo("remote");
        assertThat(east.getMetadata(KEY).cas()).isGreaterThan(importCas);
        assertThat(east.getMetadata(KEY).localAttributes().toMap()).containsOnlyKeys("_import");
        assertThat(west.getMetadata(KEY).localAttributes()).isEqualTo(Attributes.EMPTY);
    }

    @Test
    void editsNestedPathsWithoutRoundingNumbers() {
        var casEdit =
                new AttributeEdit(AttributeEdit.Operation.INSERT, "_import.cas", AttributeEdit.CAS_MACRO, false, true);

        long cas = east.executeRequest(createEdit(
                        KEY,
                        AttributeEdit.ofUpsert("_import", "{\"kg\":0.10000000000000000000010,\"old\":1}"),
                        AttributeEdit.ofRemove("_import.old"),
                        AttributeEdit.ofUpsert("_import.`a.b`.c", "true"),
                        casEdit))
                .getWritten()
                .cas();

        assertThat(east.getMetadata(KEY).localAttributes().toMap())
                .containsEntry(
                        "_import",
                        "{\"kg\":0.10000000000000000000010,\"a.b\":{\"c\":true},\"cas\":\"0x%016x\"}"
                                .formatted(Long.reverseBytes(cas)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\"a\":-0.0", "\"a\":1.5e1", "\"a\" : [ 1.2345678E7 ]", "\"\\u0061\":\"K\\u00f6ln\\ud83d\""})
    void keepsOtherBytesOfEditedAttribute(String sibling) {
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_scan", "{" + sibling + ",\"dock\":1}")));
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_scan.dock", "2")));

        assertThat(east.getMetadata(KEY).localAttributes().findJson("_scan")).isEqualTo("{" + sibling + ",\"dock\":2}");
    }

    @Test
    void appliesQueuedEditBesideNumberWithExtremeExponent() {
        String number = "1".repeat(487) + "e2147483648";
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_scan.weight", number)));
        long token = east.lockDocument(KEY);
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_scan.dock", "1")));

        east.executeRequest(new Request.Unlock(KEY, token));

        assertThat(east.getMetadata(KEY).localAttributes().findJson("_scan"))
                .isEqualTo("{\"weight\":" + number + ",\"dock\":1}");
    }

    @Test
    void limitsNestingOfEditedAttribute() {
        String json = "[".repeat(999) + "]".repeat(999);

        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("a.b", json)))
                .getWritten();
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("a.c", "{}")))
                .getWritten();

        assertThat(east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("a.c.d", json)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.VALUE_TOO_DEEP);
    }

    @ParameterizedTest
    @CsvSource({
        "INSERT, route, 1, PATH_EXISTS",
        "REPLACE, absent, 1, PATH_NOT_FOUND",
        "REMOVE, absent, 1, PATH_NOT_FOUND",
        "UPSERT, absent.field, 1, PATH_NOT_FOUND",
        "UPSERT, route.field, 1, PATH_MISMATCH",
        "UPSERT, route..field, 1, PATH_INVALID",
        "UPSERT, route[0], 1, PATH_INVALID",
        "UPSERT, route, 1 2, VALUE_INVALID",
        "UPSERT, route, '', VALUE_INVALID",
        "UPSERT, _vv.version, 1, READ_ONLY_ATTRIBUTE"
    })
    void rejectsAllEditsIfOneFails(
            AttributeEdit.Operation operation, String path, String json, ErrorCode expectedCode) {
        var failure = east.executeRequest(createEdit(
                        KEY,
                        AttributeEdit.ofUpsert("route", "7"),
                        new AttributeEdit(operation, path, json, false, false)))
                .getFailure();

        assertThat(failure.code()).isEqualTo(expectedCode);
        assertThat(failure.editIndex()).isEqualTo(1);
        assertThat(east.getMetadata(KEY).cas()).isEqualTo(original.cas());
    }

    @Test
    void appliesLongSequenceOfEditsInOrder() {
        var edits = new ArrayList<AttributeEdit>();
        for (int index = 0; index < 100; index++) {
            edits.add(AttributeEdit.ofUpsert("_a" + index + ".index", Integer.toString(index)));
            if (index > 1) {
                edits.add(AttributeEdit.ofRemove("_a" + (index - 1)));
            }
        }

        east.executeRequest(createEdit(KEY, edits.toArray(AttributeEdit[]::new)));

        assertThat(east.getMetadata(KEY).localAttributes().toMap())
                .isEqualTo(Map.of("_a0", "{\"index\":0}", "_a99", "{\"index\":99}"));
    }

    @Test
    void createsNoDocumentByImport() {
        east.deleteDocument(KEY);

        assertThat(List.of(Condition.NONE, Condition.ABSENT))
                .map(condition ->
                        east.executeRequest(createImport(KEY, null, condition)).getErrorCode())
                .containsOnly(ErrorCode.NOT_FOUND);
    }

    @Test
    void keepsDocumentEditableAfterReplicationHasExceededAttributeLimit() {
        var west = new TestSite(Site.WEST);
        String json = "\"" + "x".repeat(40_000) + "\"";
        TestStream.exchangeMutations(east, west);
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_local", json)));
        west.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("user", json)));
        TestStream.exchangeMutations(east, west);

        east.executeRequest(createImport(KEY, null, Condition.EXISTS)).getWritten();
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("dock", "1")))
                .getWritten();

        assertThat(east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_more", json)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void limitsTotalAttributeSize() {
        String json = "\"" + "x".repeat(40_000) + "\"";
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_local", json)));

        assertThat(east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("user", json)))
                        .getFailure()
                        .message())
                .contains("attribute_bytes=", "limit=65536");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsUserAttributesTowardLimitOfImport(boolean isCommitted) {
        String json = "\"" + "x".repeat(40_000) + "\"";
        east.submitRequest(createEdit(KEY, AttributeEdit.ofUpsert("user", json)));
        if (isCommitted) {
            east.runUntilIdle();
            east.flushEngines();
        }

        var reply = east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_local", json)));

        assertThat(reply.getFailure().message()).contains("attribute_bytes=80022", "limit=65536");
    }

    @Test
    void importsDocumentWhoseBodyExceedsAttributeLimit() {
        String body = new BigInteger(1 << 20, new Random(1)).toString(16);
        var written = east.putDocument(KEY, body);

        var imported = east.executeRequest(createImport(KEY, null, Condition.ofCas(written.cas())))
                .getWritten();

        assertThat(imported.version()).isEqualTo(written.version());
        assertThat(east.getBody(KEY)).isEqualTo(body);
    }
}
