package io.twinsite.distribution.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import java.io.File;
import java.util.List;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the web console in headless Chromium. */
@EnabledIf(value = "isBrowserInstalled", disabledReason = "chromium and chromedriver must be on PATH")
class ConsoleIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static ChromeDriver browser;

    @BeforeAll
    static void startBrowser() {
        var options = new ChromeOptions()
                .setBinary(findProgram("chromium").orElseThrow())
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--window-size=1400,1400",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver").orElseThrow())
                        .build(),
                options);
    }

    @AfterAll
    static void stopBrowser() {
        browser.quit();
    }

    @Test
    void diffsLoserAgainstCurrentDocumentAndKeepsMarkupAsText() {
        String bodyTemplate = "{\"note\":\"" + MARKUP + "\",\"seal\":%s}";
        ApiAssertions.createConflicts(
                CLUSTER,
                List.of("other", MARKUP),
                bodyTemplate.formatted("9007199254740992"),
                bodyTemplate.formatted("9007199254740993"));
        openConsole();

        browser.findElement(By.name("key_prefix")).sendKeys("<img", Keys.ENTER);
        Conditions.waitUntilAsserted(
                () -> assertThat(readTexts("#conflict-rows button")).containsExactly(MARKUP));
        browser.findElement(By.cssSelector("#conflict-rows button")).click();

        Conditions.waitUntilAsserted(
                () -> assertThat(readTexts(".diff del")).containsExactly("\"seal\": 9007199254740992"));
        assertThat(readTexts(".diff ins")).containsExactly("\"seal\": 9007199254740993");
        assertThat(readTexts(".diff span")).contains("\"note\": \"" + MARKUP + "\",");
        assertThat(readTexts("main img")).isEmpty();
        assertThat(browser.manage().logs().get(LogType.BROWSER))
                .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));
    }

    @Test
    void showsBothSitesAndThenStalledLink() {
        openConsole();
        Conditions.waitUntilAsserted(
                () -> assertThat(readTexts(".heat-map .cell")).hasSize(32));
        assertThat(readTexts(".plot path")).hasSize(6);

        CLUSTER.getLink().cutLink();
        CLUSTER.putDocument("east", "stalled", "{}");

        Conditions.waitUntilAsserted(() -> {
            assertThat(readTexts(".badge")).contains("degraded", "stalled", "unreachable");
            assertThat(readTexts(".heat-map :is(.level-3, .level-4)")).hasSize(1);
        });
    }

    @Test
    void showsUnknownFiguresOfSiteWithoutQuorumAndThenHungNode() {
        openConsole();

        CLUSTER.getNode("east-2").kill();
        CLUSTER.getNode("east-3").kill();
        Conditions.waitUntilAsserted(
                () -> assertThat(readTexts("#sites .card:first-child dd")).containsOnly("unknown"));
        CLUSTER.getNode("east-1").pause();

        Conditions.waitUntilAsserted(() ->
                assertThat(readTexts("#alerts")).singleElement().asString().endsWith("The node does not answer."));
    }

    private static void openConsole() {
        ClusterFile cluster = CLUSTER.getClusterFile();
        String authority =
                cluster.sites().getFirst().nodes().getFirst().httpUrl().getAuthority();
        browser.get("http://%s:%s@%s/".formatted(cluster.username(), cluster.password(), authority));
    }

    // One script reads all elements, because the page replaces them on every poll.
    private static List<String> readTexts(String selector) {
        var texts = (List<?>) browser.executeScript(
                "return Array.from(document.querySelectorAll(arguments[0]), node => node.textContent.trim())",
                selector);
        return texts.stream().map(String.class::cast).toList();
    }

    static boolean isBrowserInstalled() {
        return findProgram("chromium").isPresent()
                && findProgram("chromedriver").isPresent();
    }

    private static Optional<File> findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
    }
}
