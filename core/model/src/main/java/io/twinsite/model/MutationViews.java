package io.twinsite.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;

/** A list that reuses its views after {@link #clear}. A sublist stays valid while views are added. */
public final class MutationViews extends AbstractList<MutationView> implements RandomAccess {
    private final List<MutationView> views = new ArrayList<>();
    private int viewCount;

    /** Makes {@code page} about {@code maxBytes} of consecutive log entries. */
    @FunctionalInterface
    public interface PageViewer {
        void viewMutations(long fromSequence, int maxBytes, MutationViews page);
    }

    /** Returns copies of the entries of one page. */
    public static List<Mutation> readPage(PageViewer viewer, long fromSequence, int maxBytes) {
        var page = new MutationViews();
        viewer.viewMutations(fromSequence, maxBytes, page);
        return toMutations(page);
    }

    public static MutationViews of(List<Mutation> mutations) {
        var result = new MutationViews();
        mutations.forEach(mutation -> result.addView().wrap(mutation));
        return result;
    }

    /** Returns objects that outlive {@code views}. */
    public static List<Mutation> toMutations(List<MutationView> views) {
        var mutations = new ArrayList<Mutation>(views.size());
        views.forEach(view -> mutations.add(view.toMutation()));
        return mutations;
    }

    public static long sumSizeBytes(List<MutationView> views) {
        long sizeBytes = 0;
        for (int index = 0; index < views.size(); index++) {
            sizeBytes += views.get(index).getSizeBytes();
        }
        return sizeBytes;
    }

    public static int countOmittedBodies(List<MutationView> views) {
        int omittedCount = 0;
        for (int index = 0; index < views.size(); index++) {
            omittedCount += views.get(index).getKind().isBodyOmitted() ? 1 : 0;
        }
        return omittedCount;
    }

    /** Appends a view, which the caller must wrap. */
    public MutationView addView() {
        if (viewCount == views.size()) {
            views.add(new MutationView());
        }
        return views.get(viewCount++);
    }

    @Override
    public MutationView get(int index) {
        return views.get(Objects.checkIndex(index, viewCount));
    }

    @Override
    public int size() {
        return viewCount;
    }

    /** Passes each view to {@code editor}, and ends the list with the one that brings its size to {@code maxBytes}. */
    public void editViews(Consumer<MutationView> editor, int maxBytes) {
        long sizeBytes = 0;
        for (int index = 0; index < viewCount; index++) {
            editor.accept(views.get(index));
            sizeBytes += views.get(index).getSizeBytes();
            if (sizeBytes >= maxBytes) {
                truncateTo(index + 1);
            }
        }
    }

    /** Keeps at most the first {@code maxCount} views. */
    public void truncateTo(int maxCount) {
        while (viewCount > maxCount) {
            views.get(--viewCount).clear();
        }
    }

    @Override
    public void clear() {
        truncateTo(0);
    }
}
