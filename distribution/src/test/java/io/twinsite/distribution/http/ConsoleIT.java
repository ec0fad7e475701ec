package io.twinsite.distribution.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.CollectionName;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.CollectionClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.logging.LogType;

/** Drives the web console in headless Chromium. */
@EnabledIf(value = Browser.INSTALLED_CONDITION, disabledReason = Browser.DISABLED_REASON)
class ConsoleIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @AutoClose
    private static Browser browser;

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @Test
    void diffsLoserAgainstRecordedWinnerAndKeepsMarkupAsText() {
        String bodyTemplate = "{\"note\":\"" + MARKUP + "\",\"seal\":%s}";
        ApiAssertions.createConflicts(
                CLUSTER,
                List.of("other", MARKUP),
                bodyTemplate.formatted("9007199254740992"),
                bodyTemplate.formatted("9007199254740993"));
        CLUSTER.putDocument("east", MARKUP, bodyTemplate.formatted("3"));
        openConsole("#conflicts");

        browser.submitInput("[name=key_prefix]", "<img");
        browser.waitForTexts("#conflict-list .key", MARKUP);
        browser.findElement(By.cssSelector("#conflict-list a")).click();
        browser.navigate().refresh();

        browser.waitForTexts("#conflict-list .key, .diff del", MARKUP, "\"seal\": 9007199254740992");
        assertThat(browser.readTexts(".conflict-id")).containsExactly(getConflictId(MARKUP));
        assertThat(browser.readTexts(".diff ins")).containsExactly("\"seal\": 9007199254740993");
        assertThat(browser.readTexts(".diff span")).contains("\"note\": \"" + MARKUP + "\",");
        assertThat(browser.readTexts("main img")).isEmpty();
        assertThat(browser.manage().logs().get(LogType.BROWSER))
                .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));
    }

    @Test
    void findsConflictByKeyAsListShowsIt() {
        ApiAssertions.createConflicts(CLUSTER, List.of("dock\\7 "), "1", "2");
        String shownKey = "dock\\\\7\\u{20}";
        openConsole("#conflicts");

        browser.submitInput("#conflict-filter [name=key]", shownKey);

        browser.waitForTexts("#conflict-list .key", shownKey);
    }

    @Test
    void followsConflictToDocumentOfItsCollection() {
        var collection = CollectionName.parse("fleet.pallets");
        CLUSTER.putDocument("east", "twin", "0");
        CLUSTER.getLink().cutLink();
        for (String site : List.of("east", "west")) {
            new CollectionClient(CLUSTER.getClient(site)).createIfAbsent(collection);
            CLUSTER.getClient(site)
                    .fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, "twin")
                            .setCollection(collection)
                            .setBody('"' + site + '"'));
        }
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        openConsole("#conflicts");

        browser.submitInput("[name=collection]", "fleet.pallets");
        browser.waitForTexts("#conflict-list :is(.key, .collection)", "twin", "in fleet.pallets");
        browser.findElement(By.cssSelector("#conflict-list a")).click();
        browser.clickButton("Preview restore");
        browser.waitForSubstring(".restore", "the restore replaces the winner");
        browser.findElement(By.cssSelector(".properties a")).click();
        browser.clickButton("Show body");

        browser.waitForSubstring(".document-content", "\"west\"");
    }

    @Test
    void findsDifferenceInExpiryOfIdenticalBodies() {
        String time = "2060-01-01T00:00:00Z";
        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", "expiring", "{}");
        sendWrite(
                "west",
                ApiRequest.put(ApiPaths.DOCUMENT, "expiring")
                        .setParameter("expiry", time)
                        .setBody("{}"));
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();

        openConsole("#conflicts?id=" + getConflictId("expiring"));

        browser.waitForTexts(".comparison-summary", "The versions differ in expiry.");
        assertThat(browser.readTexts(".diff ins")).containsExactly(time);
        browser.findElement(By.cssSelector(".properties a")).click();
        browser.waitForSubstring(".site-table", "present until " + time);
    }

    @Test
    void findsDifferencesInFlagsAndAttributesOfIdenticalBodies() {
        CLUSTER.getLink().cutLink();
        putSealedDocument("east", "1", "9007199254740992");
        putSealedDocument("west", "2", "9007199254740993");
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();

        openConsole("#conflicts?id=" + getConflictId("sealed"));

        browser.waitForTexts(".comparison-summary", "The versions differ in flags and attributes.");
        assertThat(browser.readTexts(".diff del")).containsExactly("0x00000001", "\"seal\": 9007199254740992");
        assertThat(browser.readTexts(".diff ins")).containsExactly("0x00000002", "\"seal\": 9007199254740993");
    }

    @Test
    void restoresOnlyOverPreviewedVersionAndOffersItForDownload(@TempDir Path downloadDirectory) {
        browser.executeCdpCommand(
                "Browser.setDownloadBehavior",
                Map.of("behavior", "allow", "downloadPath", downloadDirectory.toString()));
        ApiAssertions.createConflicts(CLUSTER, List.of("restored"), "1", "2");
        openConsole("#conflicts?id=" + getConflictId("restored"));
        browser.clickButton("Preview restore");
        browser.waitForSubstring(".restore", "the restore replaces the winner");

        CLUSTER.putDocument("east", "restored", "3");
        browser.clickButton("Restore the loser");
        browser.waitForSubstring(".failure", "The restore was refused: the document has changed");
        CLUSTER.assertDocument("east", "restored", "3");

        browser.clickButton("Preview restore");
        browser.waitForTexts(".restore :is(del, ins)", "3", "1");
        browser.waitForSubstring(".restore .warning", "not the winner");
        browser.clickButton("Restore the loser");
        browser.waitForSubstring(".restore .ok", "Restored");
        CLUSTER.waitForDocument("west", "restored", "1");

        browser.clickButton("Download body");
        Conditions.waitUntilAsserted(
                () -> assertThat(downloadDirectory.resolve("replaced.body")).hasContent("3"));
    }

    @Test
    void explainsLockQueueAndDisagreementAndThenConflict() {
        String key = "a/b?c#d&e=f+g %é " + MARKUP;
        CLUSTER.putDocument("east", key, "1");
        CLUSTER.waitForDocument("west", key, "1");
        openConsole("#document");
        browser.submitInput("#document-key", key);
        browser.waitForSubstring("#explanation", "Both sites hold");
        assertThat(browser.readTexts(".differing")).isEmpty();

        LockResult lock = CLUSTER.getClient("west").fetchJson(ApiRequest.post(ApiPaths.LOCK, key), LockResult.class);
        CLUSTER.putDocument("east", key, "2");
        Conditions.waitUntilAsserted(() -> {
            browser.navigate().refresh();
            browser.waitForTexts("#explanation h3 .key", key);
            assertThat(readSiteValues("Queued writes")).containsExactly("0", "1");
        });
        assertThat(readSiteValues("Lock").getLast()).startsWith("held, expires in");
        assertThat(browser.readTexts(".differing th")).contains("Timestamp ≠");
        assertThat(browser.readTexts(".comparison-summary").getFirst()).startsWith("The sites differ");

        sendWrite(
                "west",
                ApiRequest.put(ApiPaths.DOCUMENT, key)
                        .setHeader(ApiHeaders.LOCK_TOKEN, lock.token())
                        .setBody("3"));
        CLUSTER.assertSitesIdentical();
        browser.clickButton("Refresh");
        browser.waitForTexts("#explanation .conflict-table .key", key);
        browser.clickButton("Show body");
        browser.waitForTexts(".document-content .diff:last-child", "3");
        browser.findElement(By.cssSelector("#explanation .conflict-table a")).click();
        browser.waitForTexts("#conflict-detail :is(del, ins)", "2", "3");
        assertThat(browser.readTexts("main img")).isEmpty();
    }

    @Test
    void explainsUnreachableSiteAsUnknown() {
        CLUSTER.getLink().cutLink();

        openConsole("#document?key=absent");

        browser.waitForSubstring("#explanation", "It is unknown whether the key has records.");
        assertThat(readSiteValues("State")).containsExactly("absent", "unknown");
        assertThat(browser.readTexts(".site-table td:last-child")).containsOnly("unknown");
    }

    @Test
    void showsBothSitesAndThenStalledLink() {
        openConsole("");
        Conditions.waitUntilAsserted(
                () -> assertThat(browser.readTexts(".heat-map .cell")).hasSize(32));
        assertThat(browser.readTexts(".plot path")).hasSize(6);

        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", "stalled", "{}");

        Conditions.waitUntilAsserted(() -> {
            assertThat(browser.readTexts(".badge")).contains("degraded", "stalled", "unreachable");
            assertThat(browser.readTexts(".heat-map :is(.level-3, .level-4)")).hasSize(1);
        });
    }

    @Test
    void showsUnknownFiguresOfSiteWithoutQuorumAndThenHungNode() {
        openConsole("");

        CLUSTER.getNode("east-2").kill();
        CLUSTER.getNode("east-3").kill();
        Conditions.waitUntilAsserted(() ->
                assertThat(browser.readTexts("#sites .card:first-child dd")).containsOnly("unknown"));
        CLUSTER.getNode("east-1").pause();

        Conditions.waitUntilAsserted(() -> assertThat(browser.readTexts("#alerts li:first-child"))
                .singleElement()
                .asString()
                .endsWith("The node does not answer."));
    }

    private static void putSealedDocument(String site, String flags, String seal) {
        sendWrite(
                site,
                ApiRequest.put(ApiPaths.DOCUMENT, "sealed")
                        .setHeader(ApiHeaders.DOCUMENT_FLAGS, flags)
                        .setBody("{}"));
        sendWrite(site, ApiRequest.put(ApiPaths.ATTRIBUTE, "sealed", "seal").setBody(seal));
    }

    private static void sendWrite(String site, ApiRequest request) {
        assertThat(CLUSTER.getClient(site).sendRequest(request).statusCode()).isEqualTo(200);
    }

    private static String getConflictId(String key) {
        return CLUSTER.getClient("east")
                .fetchJson(ApiRequest.get(ApiPaths.CONFLICTS).setParameter("key", key), ConflictPage.class)
                .conflicts()
                .getLast()
                .id();
    }

    private static List<String> readSiteValues(String label) {
        List<String> cells = browser.readTexts(".site-table :is(th, td)");
        int labelIndex = cells.indexOf(label);
        return cells.subList(labelIndex + 1, labelIndex + 3);
    }

    private static void openConsole(String route) {
        // A change of the fragment alone would keep the previous test's page. Reading the log clears it.
        browser.get("about:blank");
        browser.manage().logs().get(LogType.BROWSER);
        ClusterFile cluster = CLUSTER.getClusterFile();
        String authority =
                cluster.sites().getFirst().nodes().getFirst().httpUrl().getAuthority();
        browser.get("http://%s:%s@%s/".formatted(cluster.username(), cluster.password(), authority) + route);
    }
}
