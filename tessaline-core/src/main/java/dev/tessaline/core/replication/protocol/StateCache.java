package dev.tessaline.core.replication.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.wire.WireReader;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes each range state once instead of once per reply. Equal states mostly become one instance, so
 * comparing them is cheap too. Lookups compare all bytes, so a hash collision costs only time. Confined to one data loop.
 */
public final class StateCache {
    private static final int CAPACITY = 4096;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final @Nullable EncodedState[] statesByHash = new EncodedState[CAPACITY];
    private final IdentityHashMap<ReplicaState, EncodedState> localStates = new IdentityHashMap<>();

    /** A range state with its encoding. */
    @SuppressWarnings("ArrayRecordComponent") // Nobody modifies the array, and callers compare the states.
    public record EncodedState(ReplicaState state, byte[] bytes) {}

    /** Returns the encoding of a state that {@link PublishedRanges} holds. */
    public EncodedState encodeState(ReplicaState state) {
        EncodedState encoded = localStates.get(state);
        if (encoded == null) {
            if (localStates.size() >= CAPACITY) {
                localStates.clear();
            }
            encoded = new EncodedState(state, state.toBytes());
            localStates.put(state, encoded);
            statesByHash[computeIndex(encoded.bytes, 0, encoded.bytes.length)] = encoded;
        }
        return encoded;
    }

    /** Reads the length-prefixed bytes of a state. */
    EncodedState decodeState(WireReader reader) {
        int length = reader.readVarInt();
        int offset = reader.skip(length);
        byte[] buffer = reader.getBuffer();
        int index = computeIndex(buffer, offset, length);
        EncodedState encoded = statesByHash[index];
        if (encoded == null
                || !Arrays.equals(encoded.bytes, 0, encoded.bytes.length, buffer, offset, offset + length)) {
            byte[] bytes = Arrays.copyOfRange(buffer, offset, offset + length);
            encoded = new EncodedState(ReplicaState.decode(new WireReader(bytes)), bytes);
            statesByHash[index] = encoded;
        }
        return encoded;
    }

    private static int computeIndex(byte[] buffer, int offset, int length) {
        return (int) HASHER.hashBytesToLong(buffer, offset, length) & (CAPACITY - 1);
    }
}
