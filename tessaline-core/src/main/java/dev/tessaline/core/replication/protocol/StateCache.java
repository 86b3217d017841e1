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
    static final EncodedState NO_STATE = new EncodedState(ReplicaState.NONE, ReplicaState.NONE.toBytes());

    private static final int CAPACITY = 4096;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final @Nullable EncodedState[] statesByHash = new EncodedState[CAPACITY];
    private final IdentityHashMap<ReplicaState, EncodedState> localStates = new IdentityHashMap<>();
    private ReplicaState lastState = ReplicaState.NONE;
    private EncodedState lastEncodedState = NO_STATE;

    /** A range state with its encoding. */
    @SuppressWarnings("ArrayRecordComponent") // Nobody modifies the array, and callers compare the states.
    public record EncodedState(ReplicaState state, byte[] bytes) {}

    /** Returns the encoding of a state that {@link PublishedRanges} holds. */
    @SuppressWarnings("ReferenceEquality") // A published state is one instance until it changes.
    public EncodedState encodeState(ReplicaState state) {
        if (state != lastState) {
            if (localStates.size() >= CAPACITY) {
                localStates.clear();
            }
            EncodedState encoded = localStates.get(state);
            if (encoded == null) {
                byte[] bytes = state.toBytes();
                encoded = internState(bytes, 0, bytes.length);
                localStates.put(state, encoded);
            }
            lastState = state;
            lastEncodedState = encoded;
        }
        return lastEncodedState;
    }

    /** Reads the length-prefixed bytes of a state. */
    EncodedState decodeState(WireReader reader) {
        int length = reader.readVarInt();
        return internState(reader.getBuffer(), reader.skip(length), length);
    }

    private EncodedState internState(byte[] buffer, int offset, int length) {
        int index = computeIndex(buffer, offset, length);
        EncodedState encoded = statesByHash[index];
        if (encoded == null
                || !Arrays.equals(encoded.bytes, 0, encoded.bytes.length, buffer, offset, offset + length)) {
            byte[] bytes = Arrays.copyOfRange(buffer, offset, offset + length);
            encoded = new EncodedState(new WireReader(bytes).read(ReplicaState::decode), bytes);
            statesByHash[index] = encoded;
        }
        return encoded;
    }

    private static int computeIndex(byte[] buffer, int offset, int length) {
        return (int) HASHER.hashBytesToLong(buffer, offset, length) & (CAPACITY - 1);
    }
}
