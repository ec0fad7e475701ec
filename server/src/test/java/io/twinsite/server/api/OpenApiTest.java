package io.twinsite.server.api;

import static io.twinsite.server.node.IdleServices.createIdleServices;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ClockAcceptance;
import io.twinsite.protocol.http.ClockOffset;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.protocol.http.PartitionList;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.PurgeResult;
import io.twinsite.protocol.http.RecoveryPlan;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.protocol.http.StopCheck;
import io.twinsite.protocol.http.VerdictResult;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.server.collection.CollectionCatalog;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.membership.MembershipService;
import io.twinsite.server.node.NodeServices;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the OpenAPI document describes exactly the routes and records that the server has. */
class OpenApiTest {
    private static JsonNode document;

    private record Operation(String method, String path, String permission, Set<String> queryParameters) {}

    @BeforeAll
    static void readDocument() throws IOException {
        try (InputStream stream = HttpApi.class.getResourceAsStream("/openapi.yaml")) {
            document = new YAMLMapper().readTree(stream);
        }
    }

    @Test
    void operationsMatchRoutes() {
        var documentedOperations = new ArrayList<Operation>();
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("parameters")) {
                        Set<String> queryParameters = Stream.concat(
                                        item.path("parameters").valueStream(),
                                        operation.path("parameters").valueStream())
                                .map(OpenApiTest::resolveReference)
                                .filter(parameter ->
                                        parameter.get("in").asText().equals("query"))
                                .map(parameter -> parameter.get("name").asText())
                                .collect(Collectors.toSet());
                        documentedOperations.add(new Operation(
                                method, path, operation.path("x-permission").asText(), queryParameters));
                    }
                }));

        NodeServices services = createIdleServices();
        var gateways = Gateways.createGateways(services);
        assertThat(HttpApi.createRoutes(
                        services,
                        gateways,
                        new CollectionCatalog(services, gateways),
                        new MembershipService(services, List.of())))
                .map(route -> new Operation(
                        toLowerCase(route.method()),
                        route.pathTemplate(),
                        toLowerCase(route.permission()),
                        Set.copyOf(route.queryParameters())))
                .containsExactlyInAnyOrderElementsOf(documentedOperations);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ChangeJson.class,
                ClockAcceptance.class,
                ClockOffset.class,
                ClusterStatus.class,
                CollectionList.class,
                ConflictExportLine.class,
                ConflictFeedLine.class,
                ConflictPage.class,
                ConflictRestoreResult.class,
                Explanation.class,
                LockResult.class,
                PartitionList.class,
                Problem.class,
                PurgeResult.class,
                RecoveryPlan.class,
                SitePlacement.class,
                StopCheck.class,
                VerdictResult.class,
                VerifyReport.class,
                WriteResult.class
            })
    void schemaMatchesRecord(Class<?> recordType) {
        JsonNode schema = document.requiredAt(
                "/components/schemas/" + recordType.getSimpleName().replace("Json", ""));

        assertSchemaMatches(schema, ApiJson.MAPPER.constructType(recordType));
    }

    @Test
    void everyReferenceResolves() {
        assertThat(document.findParents("$ref"))
                .isNotEmpty()
                .allMatch(reference -> resolveReference(reference).isObject());
    }

    private static void assertSchemaMatches(JsonNode schemaOrReference, JavaType type) {
        JsonNode schema =
                resolveReference(schemaOrReference.has("oneOf") ? schemaOrReference.at("/oneOf/0") : schemaOrReference);
        if (type.isRecordType()) {
            var properties =
                    ApiJson.MAPPER.getSerializationConfig().introspect(type).findProperties();
            assertThat(schema.path("properties").fieldNames())
                    .toIterable()
                    .as("properties of %s", type)
                    .containsExactlyInAnyOrderElementsOf(properties.stream()
                            .map(BeanPropertyDefinition::getName)
                            .toList());
            properties.forEach(property ->
                    assertSchemaMatches(schema.at("/properties/" + property.getName()), property.getPrimaryType()));
        } else if (type.isCollectionLikeType()) {
            assertSchemaMatches(schema.path("items"), type.getContentType());
        } else if (type.isEnumType()) {
            assertThat(schema.path("enum"))
                    .map(JsonNode::asText)
                    .containsExactlyInAnyOrderElementsOf(
                            Stream.of(type.getRawClass().getEnumConstants())
                                    .map(OpenApiTest::toLowerCase)
                                    .toList());
        }
    }

    private static JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? document.requiredAt(node.get("$ref").asText().substring(1)) : node;
    }

    private static String toLowerCase(Object value) {
        return Objects.toString(value, "").toLowerCase(Locale.ROOT);
    }
}
