package dev.tessaline.core.replication;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Encodes a forwarded {@link KeyRequest} without its key, and its outcome. */
final class ForwardCodec {
    private final UpdateCodec updates;

    ForwardCodec(UpdateCodec updates) {
        this.updates = updates;
    }

    boolean canWrite(KeyRequest request) {
        return request.getKind() != KeyRequest.Kind.UPDATE || updates.canWrite(request.getUpdate());
    }

    void writeRequest(WireWriter writer, KeyRequest request) {
        writer.writeEnum(request.getKind());
        if (request.getKind() == KeyRequest.Kind.UPDATE) {
            updates.write(writer, request.getUpdate());
        }
    }

    void readRequest(WireReader reader, KeyRequest request) {
        KeyRequest.Kind kind = reader.readEnum(KeyRequest.Kind.values());
        switch (kind) {
            case GET -> request.prepareGet();
            case DELETE -> request.prepareDelete();
            case UPDATE -> request.prepareUpdate(updates.read(reader));
            case SET, SET_NEWER -> throw new WireFormatException("a forwarded request must not be blind, got " + kind);
        }
    }

    void writeFailure(WireWriter writer, RequestException failure) {
        writer.writeBoolean(false);
        failure.encode(writer);
    }

    void writeSuccess(WireWriter writer, KeyRequest request, boolean keyExisted) {
        writer.writeBoolean(true);
        writer.writeEnum(request.getKind());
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

    /** The decoded outcome of one request. */
    sealed interface Outcome {}

    record Failure(RequestException cause) implements Outcome {}

    /** {@code setResult} gives the result to a request of {@code kind}. */
    record Success(KeyRequest.Kind kind, Consumer<KeyRequest> setResult) implements Outcome {}

    List<Outcome> readOutcomes(byte[] encodedResults) {
        var reader = new WireReader(encodedResults);
        List<Outcome> outcomes = new ArrayList<>();
        while (reader.getRemainingBytes() > 0) {
            outcomes.add(
                    reader.readBoolean()
                            ? reader.read(this::readSuccess)
                            : new Failure(RequestException.decode(reader)));
        }
        return outcomes;
    }

    private Success readSuccess(WireReader reader) {
        KeyRequest.Kind kind = reader.readEnum(KeyRequest.Kind.values());
        if (kind == KeyRequest.Kind.GET) {
            VersionedValue found = reader.readNullable(VersionedValue::decode);
            var readTime = new TimeBounds(reader.readLong(), reader.readLong());
            return new Success(kind, request -> {
                request.getRecord().setRecord(found);
                request.setReadTime(readTime);
            });
        }
        Version version = Version.decode(reader);
        long expiresAtMillis = reader.readLong();
        boolean keyExisted = reader.readBoolean();
        UpdateResult result = kind == KeyRequest.Kind.UPDATE ? updates.readResult(reader) : null;
        return new Success(kind, request -> {
            request.getRecord().setVersion(version.timestampMicros(), version.writeId(), expiresAtMillis);
            request.keyExisted = keyExisted;
            if (result != null) {
                request.setUpdateResult(result);
            }
        });
    }
}
