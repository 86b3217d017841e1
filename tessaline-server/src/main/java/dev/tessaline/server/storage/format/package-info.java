/** The byte layouts of records: {@code LogEntry} in the log, and {@code RowCodec} in the column families of RocksDB. */
@NullMarked
package dev.tessaline.server.storage.format;

import org.jspecify.annotations.NullMarked;
