package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;

/** An update that reports the version on which its result rests, which the checks of the disks need. */
final class UpdateRequest extends KeyRequest {
    private final ClientCall<Reply> call;

    record Reply(UpdateResult result, Version version) {}

    UpdateRequest(Key key, KeyUpdate update, ClientCall<Reply> call) {
        this.call = call;
        prepareUpdate(update);
        getRecord().setKey(key);
        setDeadlineNanos(call.getDeadlineNanos());
    }

    @Override
    public int getMaxReadBytes() {
        return call.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        call.reserveReadBytes(valueBytes, completion);
    }

    @Override
    public void onSuccess(boolean keyExisted) {
        call.onSuccess(new Reply(getUpdateResult(), getRecord().getVersion()));
    }

    @Override
    public void onFailure(RequestException cause) {
        call.onFailure(cause);
    }
}
