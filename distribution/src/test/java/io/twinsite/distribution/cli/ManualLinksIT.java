package io.twinsite.distribution.cli;

import static io.twinsite.distribution.fixture.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the relative links and anchors of every Markdown file in the release tarball. */
class ManualLinksIT {
    private static final Pattern LINK = Pattern.compile("]\\(([^):#\\s]*)(?:#([^)\\s]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

    @TempDir
    Path directory;

    @Test
    void resolvesEveryLinkInTarball() throws IOException {
        Path tarball = Path.of("target/twinsite-" + System.getProperty("twinsite.version") + ".tar.gz");
        runCommand(new ProcessBuilder("tar", "-xf", tarball.toAbsolutePath().toString(), "-C", directory.toString()))
                .assertSuccess();

        assertThat(directory).isDirectoryRecursivelyContaining("glob:**/docs/upgrade.md");
        assertThat(findBrokenLinks()).isEmpty();
    }

    @Test
    void reportsMissingFilesAndAnchors() throws IOException {
        Files.writeString(
                directory.resolve("a.md"), "# A title\n```\n# code\n```\n[1](a.md#a-title) [2](b.md) [3](#code)");

        assertThat(findBrokenLinks()).containsExactly("a.md: ](b.md)", "a.md: ](#code)");
    }

    private List<String> findBrokenLinks() throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        try (var files = Files.walk(directory)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                Matcher link = LINK.matcher(readWithoutCodeBlocks(page));
                while (link.find()) {
                    Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                    if (!Files.exists(target) || (link.group(2) != null && !hasAnchor(target, link.group(2)))) {
                        brokenLinks.add(directory.relativize(page) + ": " + link.group());
                    }
                }
            }
        }
        return brokenLinks;
    }

    private static boolean hasAnchor(Path page, String anchor) throws IOException {
        return HEADING.matcher(readWithoutCodeBlocks(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }

    private static String readWithoutCodeBlocks(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }
}
