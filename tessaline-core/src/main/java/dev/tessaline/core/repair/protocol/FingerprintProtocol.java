package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The request with which a backup finds out which of its records another replica holds too. Since feature level 6. */
public final class FingerprintProtocol {
    public static final RpcMethod<ThrottledRequest<Request>, ThrottledReply<Reply>> SCAN_FINGERPRINTS = new RpcMethod<>(
            140,
            Lane.BULK,
            ThrottledRequest.createDecoder(Request::decode),
            ThrottledReply.createDecoder(Reply::decode));

    private FingerprintProtocol() {}

    /** Returns a hash that identifies the write of {@code header}, whatever its promise is. */
    public static long computeFingerprint(RecordHeader header) {
        return new RecordHeader(header.key(), header.version(), header.tombstone(), header.expiresAtMillis())
                .computeFingerprint();
    }

    /** Asks for one page of the keys in {@code range} that follow {@code afterKey}. */
    public record Request(TokenRange range, @Nullable Key afterKey) implements Encodable {
        public Request {
            afterKey = afterKey != null && range.contains(afterKey.getToken()) ? afterKey : null;
        }

        static Request decode(WireReader reader) {
            return new Request(TokenRange.decode(reader), reader.readNullable(Key::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            range.encode(writer);
            writer.writeNullable(afterKey);
        }
    }

    /**
     * One page.
     *
     * @param states cover the requested range, and held from before the scan until after it
     * @param fingerprints those of the records without an open promise
     * @param lastKey where the page ends, or null at the end of the range
     */
    public record Reply(
            List<Interval<ReplicaState>> states,
            List<Long> fingerprints,
            @Nullable Key lastKey) implements Encodable {
        static Reply decode(WireReader reader) {
            return new Reply(
                    Intervals.decode(reader, ReplicaState::decode),
                    reader.readList(WireReader::readLong),
                    reader.readNullable(Key::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            Intervals.encode(writer, states);
            writer.writeVarInt(fingerprints.size());
            fingerprints.forEach(writer::writeLong);
            writer.writeNullable(lastKey);
        }
    }
}
