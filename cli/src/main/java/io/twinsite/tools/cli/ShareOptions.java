package io.twinsite.tools.cli;

import io.twinsite.tools.Share;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The mixin of the commands whose job several machines can share. */
final class ShareOptions {
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})");

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Take only every Nth partition, from the Ith. Run 1/N to N/N, on any machines.")
    private String text = "1/1";

    Share parseShare() {
        var matcher = SYNTAX.matcher(text);
        int number = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
        if (number < 1 || number > Integer.parseInt(matcher.group(2))) {
            throw new IllegalArgumentException("--share must be I/N with 1 <= I <= N, such as 2/4: value=" + text);
        }
        return new Share(number - 1, Integer.parseInt(matcher.group(2)));
    }
}
