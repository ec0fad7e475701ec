package io.twinsite.partition.proposal;

import io.twinsite.model.ContentView;
import io.twinsite.partition.state.Effect;

/** Sees what is about to be added to the open entry, and may add other effects, which then share that entry. */
public interface EffectListener {
    EffectListener NONE = new EffectListener() {
        @Override
        public void onEffect(Effect effect) {}

        @Override
        public void onContent(ContentView content) {}
    };

    void onEffect(Effect effect);

    /** Signals a write of {@code content} to a document. */
    void onContent(ContentView content);
}
