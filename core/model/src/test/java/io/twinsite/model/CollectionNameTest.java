package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectionNameTest {
    @Test
    void treatsOmittedScopeAsDefault() {
        assertThat(CollectionName.parse("pallets")).isEqualTo(CollectionName.of("_default", "pallets"));
        assertThat(CollectionName.parse("_default._default").isDefault()).isTrue();
        assertThat(CollectionName.parse("fleet._default").isDefault()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "fleet.", ".pallets", "a.b.c", "a b", "é", "a/b"})
    void refusesInvalidName(String text) {
        assertThatThrownBy(() -> CollectionName.parse(text)).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void keepsHashThatDisksDependOn() {
        assertThat(CollectionName.DEFAULT.getHash()).isZero();
        assertThat(CollectionName.parse("abc").getHash()).isEqualTo(0xba7816bf8f01cfeaL);
    }

    @Test
    void readsKeysOfMoreCollectionsThanItCaches() {
        var keys = IntStream.range(0, 10_000)
                .mapToObj(index -> Key.of(CollectionName.of("fleet", "c" + index), "pallet-7"))
                .toList();
        var writer = new ByteWriter();
        keys.forEach(key -> key.writeTo(writer));
        var reader = new ByteReader(writer.toByteArray());

        keys.forEach(key -> assertThat(Key.readFrom(reader)).isEqualTo(key));
    }

    @Test
    void readsEmptyPrefixOfAnyCollection() {
        for (var collection : List.of(CollectionName.DEFAULT, CollectionName.parse("pallets"))) {
            var writer = new ByteWriter();
            KeyPrefix.of(collection, "").writeTo(writer);

            var prefix = KeyPrefix.readFrom(new ByteReader(writer.toByteArray()));

            assertThat(prefix.matchesKey(Key.of(collection, "a"))).isTrue();
            assertThat(prefix.matchesKey(Key.of(CollectionName.parse("other"), "a")))
                    .isFalse();
        }
    }

    @Test
    void distinguishesKeysButNotTheirPartitions() {
        var defaultKey = Key.of("pallet-7");
        var key = Key.of(CollectionName.parse("pallets"), "pallet-7");

        assertThat(key).isNotEqualTo(defaultKey).isGreaterThan(defaultKey);
        assertThat(KeyPrefix.of("pallet").matchesKey(key)).isFalse();
        assertThat(key.getScanHash()).isNotEqualTo(defaultKey.getScanHash());
        assertThat(key.getPartition(1024)).isEqualTo(defaultKey.getPartition(1024));
    }
}
