package io.twinsite.distribution.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.ReplicationSummary.LinkState;
import io.twinsite.protocol.http.SiteStatus;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Drives the web console with responses that are costly or impossible to get from a cluster on demand. */
@EnabledIf(value = Browser.INSTALLED_CONDITION, disabledReason = Browser.DISABLED_REASON)
class ConsoleMockIT {
    private static final String SEARCH_URI = "/v1/conflicts?key_prefix=%s&limit=50";
    private static final String KEY_SELECTOR = "#conflict-list .key";
    private static final String VERSION_FIELD = "\"version\": {\"timestamp\": \"1\", \"site\": \"east\"}";

    @AutoClose
    private static Browser browser;

    @AutoClose
    private MockNode node;

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @BeforeEach
    void startNode() throws IOException {
        node = new MockNode();
        node.setResponse(ApiPaths.PARTITIONS, () -> "{\"partitions\": []}");
        setStatus(1, List.of());
        setViewportWidth(1400);
    }

    @Test
    void keepsScrollOffsetFocusAndSelectionAcrossPollsWith48NodesPerSite() {
        browser.get(node.getUrl());
        browser.waitForTexts(".node-summary", "48 of 48 nodes up", "48 of 48 nodes up");
        browser.executeScript("""
                const area = document.querySelector('#sites .scroll-area');
                area.focus();
                area.scrollTop = 700;
                getSelection().selectAllChildren(area.querySelector('tbody tr:last-child td'));
                """);

        setStatus(22, List.of("east-40"));
        browser.waitForTexts("#sites tbody tr:last-child td:nth-child(3)", "22", "22");

        assertThat(browser.executeScript("""
                const area = document.querySelector('#sites .scroll-area');
                return [area.scrollTop, document.activeElement === area, String(getSelection())];
                """)).isEqualTo(List.of(700L, true, "east-48"));
        assertThat(browser.readTexts(".node-summary .error")).containsExactly("1 unreachable: east-40");
    }

    @Test
    void keepsSelectedAlertWhenAnotherIsInsertedBeforeIt() {
        setStatus(1, List.of("east-40"));
        browser.get(node.getUrl());
        browser.waitForTexts("#alerts li", "east: east-40 is unreachable");
        browser.executeScript("getSelection().selectAllChildren(document.querySelector('#alerts li'))");

        setStatus(1, List.of("east-7", "east-40"));
        browser.waitForTexts("#alerts li", "east: east-7 is unreachable", "east: east-40 is unreachable");

        assertThat(browser.executeScript("return String(getSelection())")).isEqualTo("east: east-40 is unreachable");
    }

    @Test
    void clearsResultsOfPreviousSearchAndRetriesFailedOne() {
        setSearchResults("a", "a1");
        setRecord("a1", formatWrite("1"), formatWrite("2"));
        browser.get(node.getUrl() + "#conflicts?key_prefix=a&id=" + formatId("a1"));
        browser.waitForTexts(KEY_SELECTOR + ", .diff ins", "a1", "2");

        browser.submitInput("[name=key_prefix]", "b");
        browser.waitForTexts(".failure p", "the request failed: status=502");
        assertThat(browser.readTexts(".key, .diff")).isEmpty();

        setSearchResults("b", "b1");
        browser.clickButton("Retry");
        browser.waitForTexts(KEY_SELECTOR + ", .failure", "b1");

        browser.navigate().back();
        browser.waitForTexts(KEY_SELECTOR + ", .diff ins", "a1", "2");
    }

    @Test
    void showsLoadingStateAndIgnoresSupersededSearch() {
        var firstResponse = new CompletableFuture<String>();
        var secondResponse = new CompletableFuture<String>();
        node.setResponse(SEARCH_URI.formatted("a"), firstResponse::join);
        node.setResponse(SEARCH_URI.formatted("b"), secondResponse::join);
        browser.get(node.getUrl() + "#conflicts?key_prefix=a");
        browser.submitInput("[name=key_prefix]", "b");
        Conditions.waitUntil("the second search has arrived", () -> secondResponse.getNumberOfDependents() > 0);

        firstResponse.complete(formatPage("a1"));
        setStatus(1, List.of("east-1"));
        browser.waitForTexts("#health", "degraded");
        assertThat(browser.readTexts("#conflict-progress")).containsExactly("Searching…");

        secondResponse.complete(formatPage("b1"));
        browser.waitForTexts(KEY_SELECTOR, "b1");
    }

    @Test
    void followsEmptyPagesAndReportsIncompleteResultAsUnknown() {
        node.setResponse(SEARCH_URI.formatted("a"), () -> "{\"conflicts\": [], \"next_cursor\": \"c\", \"notes\": []}");
        node.setResponse(
                SEARCH_URI.formatted("a") + "&cursor=c",
                () -> "{\"conflicts\": [], \"next_cursor\": null, \"notes\": [\"west is unreachable\"]}");

        browser.get(node.getUrl() + "#conflicts?key_prefix=a");

        browser.waitForTexts(
                "#conflict-notes, #conflict-progress", "west is unreachable", "It is unknown whether conflicts match.");
    }

    @Test
    void showsLongKeysWholeAtNarrowWidthAndMarksTheirDifference() {
        String[] keys = {"k0", "k".repeat(200) + "1" + "k".repeat(49), "k".repeat(200) + "2" + "k".repeat(49)};
        setSearchResults("k", keys);
        setViewportWidth(380);

        browser.get(node.getUrl() + "#conflicts?key_prefix=k");

        browser.waitForTexts(KEY_SELECTOR, keys);
        assertThat(browser.readTexts(".key mark")).containsExactly("1", "2");
        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('html, #conflict-list, #conflict-list a')]
                    .every(element => element.scrollWidth === element.clientWidth);
                """)).isEqualTo(true);
    }

    @Test
    void escapesKeysThatWouldLookAlike() {
        setSearchResults("k", "k", "k ", "k\t", "kþ", "kÿ", "k\\xff");

        browser.get(node.getUrl() + "#conflicts?key_prefix=k");

        browser.waitForTexts(KEY_SELECTOR, "k", "k\\u{20}", "k\\u{9}", "k\\xfe", "k\\xff", "k\\\\xff");
    }

    @Test
    void showsOnlyLoserOfRecordWithoutWinnerContent() {
        setRecord("old", formatWrite("loser"), "{%s, \"body_state\": \"not_recorded\"}".formatted(VERSION_FIELD));

        browser.get(node.getUrl() + "#conflicts?id=" + formatId("old"));

        browser.waitForSubstring("#conflict-detail .warning", "The winner's content was not recorded.");
        assertThat(browser.readTexts(".diff span")).contains("loser");
        assertThat(browser.readTexts(".diff :is(del, ins)")).isEmpty();
    }

    static Stream<Arguments> listBodyTemplates() {
        String items = IntStream.range(0, 200_000).mapToObj(String::valueOf).collect(joining(","));
        return Stream.of(
                argumentSet("JSON", "[" + items + ",@," + items + ",@]", "1", "2", List.of("1", "2", "1", "2")),
                argumentSet("one long string", '"' + "x".repeat(3_000_000) + "@\"", "1", "2", List.of("1", "2")),
                argumentSet("text", "line\n".repeat(200_000) + "@", "1", "2", List.of("1", "2")),
                argumentSet("binary", "ÿ".repeat(1_000_001) + "@", "A", "R", List.of("41", "52")),
                argumentSet("JSON whitespace", "[1,@2]", " ", "\t", List.of("", "\\u{9}")));
    }

    @ParameterizedTest
    @MethodSource("listBodyTemplates")
    void marksEveryDifferenceInBody(String template, String loserText, String winnerText, List<String> expectedMarks) {
        setRecord("key", formatWrite(template.replace("@", loserText)), formatWrite(template.replace("@", winnerText)));

        browser.get(node.getUrl() + "#conflicts?id=" + formatId("key"));

        browser.waitForTexts(".comparison-summary", "The versions differ in body.");
        assertThat(browser.readTexts(".diff mark")).isEqualTo(expectedMarks);
        assertThat(browser.readTexts(".diff").getFirst()).hasSizeLessThan(2000);
    }

    @Test
    void expandsOmittedTextAndTellsEscapesFromStoredText() {
        String body = "x".repeat(300) + "\t\\u{9}" + "x".repeat(300);
        setRecord("key", formatWrite(body), formatWrite("y"));
        browser.get(node.getUrl() + "#conflicts?id=" + formatId("key"));

        browser.clickButton("Show 406 characters");

        browser.waitForTexts(".diff del", body.replace("\t\\", "\\u{9}\\u{5c}"));
    }

    @Test
    void looksUpKeyAsItIsShown() {
        browser.get(node.getUrl() + "#document");

        browser.submitInput("#document-key", "a\\\\b\\c\\u{9}\\x41");

        assertThat(browser.getCurrentUrl()).endsWith("key=a%5Cb%5Cc%09A");
    }

    @Test
    void listsExactTimestampOfEachLoser() {
        setSearchResults("k", "k");

        browser.get(node.getUrl() + "#conflicts?key_prefix=k");

        browser.waitForSubstring("#conflict-list tbody tr", "1970-01-01 00:00:00.000000001");
    }

    @Test
    void showsAttributeMembersInStoredOrder() {
        setRecord(
                "key",
                formatWrite("").replace("{}", "{\"a\": {\"2\": \"first\", \"1\": \"second\"}}"),
                formatWrite(""));
        browser.get(node.getUrl() + "#conflicts?id=" + formatId("key"));
        browser.waitForTexts(".comparison-summary", "The versions differ in attributes.");

        assertThat(browser.readTexts(".diff").getFirst())
                .as("order of attribute members")
                .containsSubsequence("first", "second");
    }

    private static void setViewportWidth(int width) {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
    }

    private void setStatus(int leaderCount, List<String> unreachableNodes) {
        List<Alert> alerts = unreachableNodes.stream()
                .map(name -> new Alert(Alert.Cause.NODE_UNREACHABLE, "east", name + " is unreachable"))
                .toList();
        List<SiteStatus> sites = Stream.of("east", "west")
                .map(site -> createSiteStatus(site, leaderCount, unreachableNodes))
                .toList();
        var status = new ClusterStatus("east-2", alerts.isEmpty(), alerts, sites);
        node.setResponse(ApiPaths.STATUS, () -> new String(ApiJson.toBytes(status), UTF_8));
    }

    private static SiteStatus createSiteStatus(String site, int leaderCount, List<String> unreachableNodes) {
        List<NodeStatus> nodes = IntStream.rangeClosed(1, 48)
                .mapToObj(number -> site + "-" + number)
                .map(name -> unreachableNodes.contains(name)
                        ? NodeStatus.ofUnreachable(name)
                        : new NodeStatus(name, true, "", 2, 0, leaderCount, 64, 0, 0, 0, 0, 0, 0, 0, null, null, false))
                .toList();
        var replication = new ReplicationSummary(LinkState.CONNECTED, true, 0, 0, 0, 0, 0, 0, 0, null, null, null);
        return new SiteStatus(site, true, 1024, 1024, 0, 0, 0, 0, 0, replication, null, 0, List.of(), List.of(), nodes);
    }

    private void setSearchResults(String keyPrefix, String... keys) {
        node.setResponse(SEARCH_URI.formatted(keyPrefix), () -> formatPage(keys));
    }

    private void setRecord(String key, String loserJson, String winnerJson) {
        node.setResponse(ApiPaths.CONFLICTS + "/" + formatId(key), () -> formatRecord(key, loserJson, winnerJson));
    }

    private static String formatPage(String... keys) {
        return Stream.of(keys)
                .map(key -> formatRecord(key, formatWrite("1"), formatWrite("2")))
                .collect(joining(",", "{\"conflicts\": [", "], \"next_cursor\": null, \"notes\": []}"));
    }

    private static String formatRecord(String key, String loserJson, String winnerJson) {
        return """
                {"id": "%s", "lost_at": "west", "detected_at": "2027-01-08T12:00:00Z", "reason": "other_site",
                 "loser": %s, "winner": %s}
                """.formatted(formatId(key), loserJson, winnerJson);
    }

    /** Each character of {@code body} is one byte. */
    private static String formatWrite(String body) {
        return "{%s, \"deleted\": false, \"body_base64\": \"%s\", \"flags\": 0, \"attributes\": {}}"
                .formatted(VERSION_FIELD, Base64.getEncoder().encodeToString(body.getBytes(ISO_8859_1)));
    }

    /** Each character of {@code key} is one byte. */
    private static String formatId(String key) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getBytes(ISO_8859_1)) + ".east.1";
    }
}
