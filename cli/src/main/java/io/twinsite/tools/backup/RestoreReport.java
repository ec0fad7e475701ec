package io.twinsite.tools.backup;

import io.twinsite.model.Key;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restore would do, or has done.
 *
 * @param created documents that are absent or deleted at the site
 * @param replaced documents whose body, flags, user attributes or expiry time differ at the site, or that are lost there
 * @param skipped differing documents that changed after the plan, and were left as they are
 * @param oversized documents whose attributes exceed the limit together with the site's local ones, and were left too
 * @param expiredCount documents of the backup that have expired since; a restore ignores them
 * @param extraCount documents that only the site holds; a restore keeps them
 */
public record RestoreReport(
        KeySample created,
        KeySample replaced,
        KeySample skipped,
        KeySample oversized,
        long identicalCount,
        long expiredCount,
        long extraCount) {
    public static final RestoreReport EMPTY =
            new RestoreReport(KeySample.EMPTY, KeySample.EMPTY, KeySample.EMPTY, KeySample.EMPTY, 0, 0, 0);

    /** A number of documents, and the keys of a few. */
    public record KeySample(long count, List<String> firstKeys) {
        static final KeySample EMPTY = new KeySample(0, List.of());
        private static final int MAX_KEY_COUNT = 10;

        KeySample withKey(Key key) {
            return firstKeys.size() == MAX_KEY_COUNT
                    ? new KeySample(count + 1, firstKeys)
                    : withSample(new KeySample(1, List.of(key.toString())));
        }

        KeySample withSample(KeySample other) {
            return new KeySample(
                    count + other.count,
                    Stream.concat(firstKeys.stream(), other.firstKeys.stream())
                            .sorted()
                            .limit(MAX_KEY_COUNT)
                            .toList());
        }
    }

    RestoreReport withReport(RestoreReport other) {
        return new RestoreReport(
                created.withSample(other.created),
                replaced.withSample(other.replaced),
                skipped.withSample(other.skipped),
                oversized.withSample(other.oversized),
                identicalCount + other.identicalCount,
                expiredCount + other.expiredCount,
                extraCount + other.extraCount);
    }
}
