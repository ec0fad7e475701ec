package io.twinsite.distribution.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import java.io.File;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium that resolves no host but 127.0.0.1. */
final class Browser extends ChromeDriver implements AutoCloseable {
    static final String INSTALLED_CONDITION = "io.twinsite.distribution.http.Browser#isInstalled";
    static final String DISABLED_REASON = "chromium and chromedriver must be on PATH";

    Browser() {
        super(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver").orElseThrow())
                        .build(),
                createOptions());
    }

    static boolean isInstalled() {
        return findProgram("chromium").isPresent()
                && findProgram("chromedriver").isPresent();
    }

    // One script reads all elements, because the page may change between two calls.
    List<String> readTexts(String selector) {
        var texts = (List<?>) executeScript(
                "return Array.from(document.querySelectorAll(arguments[0]), node => node.textContent.trim())",
                selector);
        return texts.stream().map(String.class::cast).toList();
    }

    void waitForTexts(String selector, String... expectedTexts) {
        Conditions.waitUntilAsserted(() -> assertThat(readTexts(selector)).containsExactly(expectedTexts));
    }

    void waitForSubstring(String selector, String expectedSubstring) {
        Conditions.waitUntilAsserted(
                () -> assertThat(String.join("\n", readTexts(selector))).contains(expectedSubstring));
    }

    void clickButton(String label) {
        By locator = By.xpath("//main[not(@hidden)]//button[starts-with(., '%s')]".formatted(label));
        Conditions.waitUntil(
                "a button exists: label=" + label, () -> !findElements(locator).isEmpty());
        findElements(locator).getLast().click();
    }

    void submitInput(String selector, String value) {
        WebElement input = findElement(By.cssSelector(selector));
        input.clear();
        input.sendKeys(value, Keys.ENTER);
    }

    @Override
    public void close() {
        quit();
    }

    private static ChromeOptions createOptions() {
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
        return options;
    }

    private static Optional<File> findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
    }
}
