package io.twinsite.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Derives each body from a unique value ID, so that a reader can tell who wrote it and whether every byte is intact. */
public final class Bodies {
    public static final long CORRUPT_VALUE_ID = -1;

    private static final Pattern ID_PREFIX = Pattern.compile("\\{\"id\": (\\d{1,18}),");
    private static final int LARGE_BODY_PERIOD = 300;
    private static final int LARGE_BODY_BYTES = 300_000;
    private static final int SMALL_BODY_BYTES = 1500;

    private Bodies() {}

    public static byte[] createBody(long valueId) {
        var random = new SplittableRandom(valueId);
        int length = random.nextInt(valueId % LARGE_BODY_PERIOD == 0 ? LARGE_BODY_BYTES : SMALL_BODY_BYTES);
        var body = new StringBuilder("{\"id\": " + valueId + ",  \"load\":\"é");
        while (body.length() < length) {
            body.append(" pallet-").append(random.nextInt());
        }
        return body.append("\"}").toString().getBytes(UTF_8);
    }

    public static long identifyBody(byte[] body) {
        Matcher matcher = ID_PREFIX.matcher(new String(body, UTF_8));
        long valueId = matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : CORRUPT_VALUE_ID;
        return Arrays.equals(body, createBody(valueId)) ? valueId : CORRUPT_VALUE_ID;
    }
}
