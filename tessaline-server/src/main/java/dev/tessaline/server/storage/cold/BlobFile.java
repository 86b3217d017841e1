package dev.tessaline.server.storage.cold;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.ReadFailureException;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Finds and overwrites the damaged records of a RocksDB blob file, for which RocksDB has no call. Records are in key order.
 *
 * <pre>
 * file:   header (30) | record* | footer (32)
 * record: keyLength (8) | valueLength (8) | expiration (8) | CRC of those (4) | CRC of the rest (4) | key | value
 * </pre>
 */
record BlobFile(Path path) {
    private static final int FILE_HEADER_BYTES = 30;
    private static final int FOOTER_BYTES = 32;
    private static final int RECORD_HEADER_BYTES = 32;
    private static final int HEADER_CRC_OFFSET = 24;
    private static final int BODY_CRC_OFFSET = 28;
    private static final int BLOCK_BYTES = 4096;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int MAX_READ_ATTEMPT_COUNT = 10;

    /** The bytes between two valid records, and the tokens that their keys can have. */
    record Damage(BlobFile file, int startOffset, int endOffset, TokenRange tokens) {
        /** Replaces the bytes by one valid record without a key, so that the file verifies. No row may refer to them. */
        void overwrite() throws IOException {
            ByteBuffer bytes = file.readBlocks();
            int bodyBytes = endOffset - startOffset - RECORD_HEADER_BYTES;
            ByteBuffer record =
                    bytes.slice(startOffset, endOffset - startOffset).order(LITTLE_ENDIAN);
            record.put(0, new byte[record.capacity()]).putLong(Long.BYTES, bodyBytes);
            record.putInt(HEADER_CRC_OFFSET, computeChecksum(record, 0, HEADER_CRC_OFFSET));
            record.putInt(BODY_CRC_OFFSET, computeChecksum(record, RECORD_HEADER_BYTES, bodyBytes));
            // The write of a part of an unreadable block would fail too.
            bytes.limit(Math.min(bytes.capacity(), (endOffset + BLOCK_BYTES - 1) & -BLOCK_BYTES))
                    .position(startOffset & -BLOCK_BYTES);
            try (FileChannel channel = FileChannel.open(file.path, StandardOpenOption.WRITE)) {
                while (bytes.hasRemaining()) {
                    channel.write(bytes, bytes.position());
                }
                channel.force(true);
            }
        }
    }

    List<Damage> findDamage() throws IOException {
        ByteBuffer bytes = readBlocks();
        int endOffset = bytes.capacity() - FOOTER_BYTES;
        List<Damage> damage = new ArrayList<>();
        long previousToken = Long.MIN_VALUE;
        int validEndOffset = FILE_HEADER_BYTES;
        for (int offset = FILE_HEADER_BYTES; offset < endOffset; ) {
            int recordBytes = measureRecord(bytes, offset, endOffset);
            if (recordBytes == 0 || (offset > validEndOffset && bytes.getLong(offset) < Long.BYTES)) {
                offset++;
                continue;
            }
            if (bytes.getLong(offset) >= Long.BYTES) {
                byte[] rowKey = new byte[Long.BYTES];
                bytes.get(offset + RECORD_HEADER_BYTES, rowKey);
                long token = RowCodec.decodeKey(rowKey, rowKey.length).getToken();
                if (token < previousToken) {
                    throw new CorruptionException(path, "the keys are out of order at offset " + offset);
                }
                if (offset > validEndOffset) {
                    damage.add(new Damage(this, validEndOffset, offset, new TokenRange(previousToken, token)));
                }
                previousToken = token;
            }
            offset += recordBytes;
            validEndOffset = offset;
        }
        if (validEndOffset < endOffset) {
            damage.add(new Damage(this, validEndOffset, endOffset, new TokenRange(previousToken, Long.MAX_VALUE)));
        }
        return damage;
    }

    /** Returns the size of the valid record at {@code offset}, or 0. */
    private static int measureRecord(ByteBuffer bytes, int offset, int endOffset) {
        int maxBodyBytes = endOffset - offset - RECORD_HEADER_BYTES;
        long keyBytes = bytes.getLong(offset);
        long valueBytes = bytes.getLong(offset + Long.BYTES);
        if (keyBytes < 0 || valueBytes < 0 || keyBytes > maxBodyBytes || valueBytes > maxBodyBytes - keyBytes) {
            return 0;
        }
        int bodyBytes = (int) (keyBytes + valueBytes);
        boolean valid = bytes.getInt(offset + HEADER_CRC_OFFSET) == computeChecksum(bytes, offset, HEADER_CRC_OFFSET)
                && bytes.getInt(offset + BODY_CRC_OFFSET)
                        == computeChecksum(bytes, offset + RECORD_HEADER_BYTES, bodyBytes);
        return valid ? RECORD_HEADER_BYTES + bodyBytes : 0;
    }

    /** Returns the contents, with zeros for the blocks that are proved bad. A file is about as large as a memtable. */
    private ByteBuffer readBlocks() throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(channel.size()));
            List<Integer> failedOffsets = new ArrayList<>();
            for (int start = 0; start < bytes.capacity(); start += CHUNK_BYTES) {
                if (!tryRead(channel, bytes, start, CHUNK_BYTES)) {
                    for (int offset = start;
                            offset < Math.min(bytes.capacity(), start + CHUNK_BYTES);
                            offset += BLOCK_BYTES) {
                        failedOffsets.add(offset);
                    }
                }
            }
            // The other blocks fail both before and after the proof of the first, so they need none of their own.
            boolean provedBad = false;
            for (int attempt = 0; true; attempt++) {
                failedOffsets.removeIf(offset -> tryRead(channel, bytes, offset, BLOCK_BYTES));
                if (provedBad || failedOffsets.isEmpty()) {
                    return bytes.order(LITTLE_ENDIAN);
                }
                String message = "cannot read offset %d of %s".formatted(failedOffsets.getFirst(), path);
                var failure = new ReadFailureException(
                        path, failedOffsets.getFirst(), BLOCK_BYTES, message, new IOException(message));
                if (attempt == MAX_READ_ATTEMPT_COUNT) {
                    throw failure;
                }
                provedBad = BadBlockCheck.awaitVerdict(failure);
            }
        }
    }

    private static boolean tryRead(FileChannel channel, ByteBuffer bytes, int offset, int maxBytes) {
        ByteBuffer part = bytes.slice(offset, Math.min(maxBytes, bytes.capacity() - offset));
        try {
            while (part.hasRemaining()) {
                if (channel.read(part, offset + part.position()) < 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static int computeChecksum(ByteBuffer bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(offset, length));
        return RocksLogFile.maskChecksum(checksum);
    }
}
