package io.twinsite.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.shard.Shard;
import io.twinsite.shard.admission.RequestBatch;
import java.util.function.Consumer;

/** Submits requests as the KV port does: in a batch whose buffer is overwritten afterwards. */
final class RequestSubmitter {
    private RequestSubmitter() {}

    static void submitRequest(Shard shard, Request request, Consumer<Response> callback) {
        var batch = new RequestBatch();
        if (!(request instanceof Request.Write write && tryAddSmallWrite(batch, write, callback))) {
            batch.addRequest(request, callback);
        }
        shard.submitBatch(batch);
        batch.clear();
    }

    private static boolean tryAddSmallWrite(RequestBatch batch, Request.Write write, Consumer<Response> callback) {
        if (write.replyWhenQueued() || write.condition().isMigrated()) {
            return false;
        }
        if (write.update() instanceof Update.Put(int flags, byte[] body, byte[] _)
                && !write.expiry().preserving()
                && body.length <= SmallWrite.MAX_VALUE_BYTES) {
            batch.getValues().writeRaw(body, 0, body.length);
            SmallWrite smallWrite = batch.addSmallWrite(write.key(), callback);
            smallWrite.setPut(write.condition(), flags, body.length);
            smallWrite.setExpiry(write.expiry());
            return true;
        }
        if (write.update() instanceof Update.Edit edit && edit.body() == null && isSmallImport(edit)) {
            var only = edit.edits().getFirst();
            byte[] json = only.json().getBytes(UTF_8);
            batch.getValues().writeRaw(json, 0, json.length);
            batch.addSmallWrite(write.key(), callback)
                    .setImport(write.condition(), only.path(), edit.importOnly(), json.length);
            return true;
        }
        return false;
    }

    private static boolean isSmallImport(Update.Edit edit) {
        if (edit.edits().size() != 1) {
            return false;
        }
        var only = edit.edits().getFirst();
        return only.equals(AttributeEdit.ofUpsert(only.path(), only.json()))
                && AttributePath.isLocalAttribute(only.path());
    }
}
