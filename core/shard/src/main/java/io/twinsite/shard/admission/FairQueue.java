package io.twinsite.shard.admission;

import io.twinsite.model.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Serves keys round-robin, and each key's elements in order, so that a hot key's backlog delays only that key. */
final class FairQueue<T> {
    /** Large enough that the popular keys of a skewed workload keep their proportion of it. */
    static final int MAX_ELEMENTS_PER_KEY_AND_ROUND = 128;

    private final LinkedHashMap<Key, ArrayDeque<T>> queuesByKey = new LinkedHashMap<>();

    /** The number of elements that one round over all keys serves. */
    private int roundLength;

    /** The elements that the first key has had in this round. */
    private int servedCount;

    boolean isEmpty() {
        return queuesByKey.isEmpty();
    }

    /** Returns the position of a key that has no backlog. */
    int getRoundLength() {
        return roundLength;
    }

    /** Estimates how many elements are served before one that is now added for {@code key}. */
    long estimatePosition(Key key) {
        ArrayDeque<T> queue = queuesByKey.get(key);
        return roundLength * (1L + (queue == null ? 0 : queue.size() / MAX_ELEMENTS_PER_KEY_AND_ROUND));
    }

    void addElement(Key key, T element) {
        ArrayDeque<T> queue = queuesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1));
        roundLength += queue.size() < MAX_ELEMENTS_PER_KEY_AND_ROUND ? 1 : 0;
        queue.add(element);
    }

    T removeNext() {
        var first = queuesByKey.firstEntry();
        ArrayDeque<T> queue = first.getValue();
        T element = removeHead(queue);
        if (queue.isEmpty()) {
            queuesByKey.remove(first.getKey());
            servedCount = 0;
        } else if (++servedCount >= MAX_ELEMENTS_PER_KEY_AND_ROUND) {
            queuesByKey.putLast(first.getKey(), queue);
            servedCount = 0;
        }
        return element;
    }

    Collection<T> removeKey(Key key) {
        ArrayDeque<T> queue = queuesByKey.remove(key);
        if (queue == null) {
            return List.of();
        }
        roundLength -= Math.min(queue.size(), MAX_ELEMENTS_PER_KEY_AND_ROUND);
        return queue;
    }

    /** Removes each key's oldest elements for as long as they match {@code predicate}. */
    List<T> removeOldest(Predicate<T> predicate) {
        var removed = new ArrayList<T>();
        queuesByKey.values().removeIf(queue -> {
            while (!queue.isEmpty() && predicate.test(queue.element())) {
                removed.add(removeHead(queue));
            }
            return queue.isEmpty();
        });
        return removed;
    }

    private T removeHead(ArrayDeque<T> queue) {
        roundLength -= queue.size() <= MAX_ELEMENTS_PER_KEY_AND_ROUND ? 1 : 0;
        return queue.remove();
    }
}
