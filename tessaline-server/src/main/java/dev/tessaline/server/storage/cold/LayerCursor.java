package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * The latest entry of each key of a range in some table files, which may be a deletion. An iterator of the database would hide
 * those, and would read the files below them too. The files must have no range tombstone.
 */
final class LayerCursor implements RowCursor {
    /** The type of an entry, and its sequence number in little-endian order. */
    private static final int TRAILER_BYTES = Long.BYTES;

    private static final byte DELETION_TYPE = 0;
    private static final byte VALUE_TYPE = 1;

    private final ResourceScope resources = new ResourceScope();
    private final ByteBuffer buffer = ByteBuffer.allocate(RowCodec.MAX_INLINE_BYTES + TRAILER_BYTES);
    private final PriorityQueue<Layer> layers = new PriorityQueue<>();
    private final byte[] upperBound;

    private static final class Layer implements Comparable<Layer> {
        final SstFileReaderIterator iterator;
        final int index;
        byte[] key = {};
        byte type;

        Layer(SstFileReaderIterator iterator, int index) {
            this.iterator = iterator;
            this.index = index;
        }

        @Override
        public int compareTo(Layer other) {
            int order = Arrays.compareUnsigned(key, other.key);
            return order != 0 ? order : Integer.compare(index, other.index);
        }
    }

    /** @param readers of two that have one key, the earlier has the later entry */
    LayerCursor(List<SstFileReader> readers, TokenRange range) throws RocksDBException, IOException {
        upperBound = RowCodec.encodeUpperBound(range);
        byte[] lowerBound = RowCodec.encodeLowerBound(range, null);
        // The highest sequence number sorts first.
        byte[] firstEntry = ByteBuffer.allocate(lowerBound.length + TRAILER_BYTES)
                .put(lowerBound)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(-1L << Byte.SIZE | VALUE_TYPE)
                .array();
        try (var failureScope = new ResourceScope()) {
            failureScope.add(resources);
            for (int index = 0; index < readers.size(); index++) {
                SstFileReaderIterator iterator = RocksFunctions.openEntryIterator(readers.get(index));
                resources.add(iterator::close);
                iterator.seek(firstEntry);
                addIfInRange(new Layer(iterator, index));
            }
            failureScope.release();
        }
    }

    @Override
    public byte @Nullable [] getKey() {
        return layers.isEmpty() ? null : layers.element().key;
    }

    @Override
    public byte @Nullable [] readRow() throws RocksDBException {
        Layer layer = layers.element();
        return switch (layer.type) {
            case DELETION_TYPE -> null;
            case VALUE_TYPE -> Arrays.copyOf(buffer.array(), layer.iterator.value(buffer.clear()));
            default -> throw new RocksDBException("expected a value or a deletion, got an entry of type " + layer.type);
        };
    }

    @Override
    public void advance() throws RocksDBException {
        byte[] key = layers.element().key;
        do {
            Layer layer = layers.remove();
            layer.iterator.next();
            addIfInRange(layer);
        } while (Arrays.equals(getKey(), key));
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private void addIfInRange(Layer layer) throws RocksDBException {
        if (!layer.iterator.isValid()) {
            layer.iterator.status();
            return;
        }
        int keyLength = layer.iterator.key(buffer.clear()) - TRAILER_BYTES;
        layer.key = Arrays.copyOf(buffer.array(), keyLength);
        layer.type = buffer.array()[keyLength];
        if (Arrays.compareUnsigned(layer.key, upperBound) < 0) {
            layers.add(layer);
        }
    }
}
