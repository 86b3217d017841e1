package dev.tessaline.core.replication;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Encodes a forwarded {@link KeyRequest} without its key, and its outcome. Reports are never forwarded. */
final class ForwardCodec {
    private final UpdateCodec updates;

    ForwardCodec(UpdateCodec updates) {
        this.updates = updates;
    }

    boolean canWrite(KeyRequest request) {
        return !request.isReport()
                && (request.getKind() != KeyRequest.Kind.UPDATE || updates.canWrite(request.getUpdate()));
    }

    void writeRequest(WireWriter writer, KeyRequest request) {
        writer.writeEnum(request.getKind());
        if (request.getKind() == KeyRequest.Kind.UPDATE) {
            updates.write(writer, request.getUpdate());
        } else if (request.getKind() == KeyRequest.Kind.SET) {
            RecordBuffer record = request.getRecord();
            writer.writeLong(request.getExpiry().millis());
            writer.writeBoolean(request.isExpiryRelative());
            writer.writeVarInt(record.getValueLength());
            writer.writeRaw(record.getValueBytes(), 0, record.getValueLength());
        }
    }

    void readRequest(WireReader reader, KeyRequest request) {
        switch (reader.readEnum(KeyRequest.Kind.values())) {
            case GET -> request.prepareGet();
            case SET -> {
                request.prepareSet(reader.readLong(), reader.readBoolean());
                request.getRecord().shareValue(reader.readRaw(reader.readVarInt(VersionedValue.MAX_VALUE_BYTES)));
            }
            case DELETE -> request.prepareDelete();
            case UPDATE -> request.prepareUpdate(updates.read(reader));
            case SET_NEWER -> throw new WireFormatException("a forwarded batch must not contain SET_NEWER");
        }
    }

    void writeFailure(WireWriter writer, RequestException failure) {
        writer.writeBoolean(false);
        failure.encode(writer);
    }

    void writeSuccess(WireWriter writer, KeyRequest request, boolean keyExisted) {
        writer.writeBoolean(true);
        RecordBuffer record = request.getRecord();
        if (request.getKind() == KeyRequest.Kind.GET) {
            writer.writeNullable(record.toRecord());
            writer.writeLong(request.getReadTime().earliestMicros());
            writer.writeLong(request.getReadTime().latestMicros());
            return;
        }
        record.getVersion().encode(writer);
        writer.writeLong(record.getExpiresAtMillis());
        writer.writeBoolean(keyExisted);
        if (request.getKind() == KeyRequest.Kind.UPDATE) {
            updates.writeResult(writer, request.getUpdateResult());
        }
    }

    /** An outcome that has been decoded, but not yet given to its request. */
    record Outcome(@Nullable RequestException failure, Runnable setResult) {}

    Outcome readOutcome(WireReader reader, KeyRequest request) {
        if (!reader.readBoolean()) {
            RequestException failure = RequestException.decode(reader);
            return new Outcome(failure, () -> request.refusal = failure);
        }
        if (request.getKind() == KeyRequest.Kind.GET) {
            VersionedValue found = reader.readNullable(VersionedValue::decode);
            var readTime = new TimeBounds(reader.readLong(), reader.readLong());
            return new Outcome(null, () -> {
                request.getRecord().setRecord(found);
                request.setReadTime(readTime);
            });
        }
        Version version = Version.decode(reader);
        long expiresAtMillis = reader.readLong();
        boolean keyExisted = reader.readBoolean();
        UpdateResult result = request.getKind() == KeyRequest.Kind.UPDATE ? updates.readResult(reader) : null;
        return new Outcome(null, () -> {
            request.getRecord().setVersion(version.timestampMicros(), version.writeId(), expiresAtMillis);
            request.keyExisted = keyExisted;
            if (result != null) {
                request.setUpdateResult(result);
            }
        });
    }
}
