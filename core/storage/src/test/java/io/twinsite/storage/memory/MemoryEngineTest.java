package io.twinsite.storage.memory;

import io.twinsite.storage.EngineContract;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.StorageEngine;

class MemoryEngineTest extends EngineContract {
    @Override
    protected StorageEngine openEngine(EngineOptions options) {
        return engine instanceof MemoryEngine crashed ? crashed.copyDurableState(options) : new MemoryEngine(options);
    }
}
