package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Completion;

/** A request that a test evaluates without a coordinator. */
final class UnsentRequest extends KeyRequest {
    @Override
    public int getMaxReadBytes() {
        return 1;
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onSuccess(boolean keyExisted) {}

    @Override
    public void onFailure(RequestException cause) {}
}
