package dev.tessaline.server.storage.cold;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tessaline.server.system.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** The functions of RocksDB's loaded library that its Java binding lacks. {@code RangeExportTest} fails if a new version changes them. */
@SuppressWarnings("restricted") // They have no other binding.
final class RocksFunctions {
    private static final MethodHandle ALLOW_DATABASE_FILES = linkFunction(
            "rocksdb_ingestexternalfileoptions_set_allow_db_generated_files",
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_BOOLEAN));

    /** C++ returns a {@code unique_ptr} through memory of the caller, as C returns a structure of more than 16 bytes. */
    private static final MethodHandle NEW_TABLE_ITERATOR = linkFunction(
            "_ZN7rocksdb13SstFileReader16NewTableIteratorEv",
            FunctionDescriptor.of(MemoryLayout.structLayout(JAVA_LONG, JAVA_LONG, JAVA_LONG), JAVA_LONG));

    private RocksFunctions() {}

    /** Lets an ingestion take the files of flushes and compactions. */
    static void allowDatabaseFiles(IngestExternalFileOptions options) {
        var _ = CLibrary.invoke(ALLOW_DATABASE_FILES, options.getNativeHandle(), true);
    }

    /** Returns an iterator over all entries of a table, deletions included. Its keys end with a sequence number and a type. */
    static SstFileReaderIterator openEntryIterator(SstFileReader reader) {
        try (Arena arena = Arena.ofConfined()) {
            var pointer = (MemorySegment) CLibrary.invoke(NEW_TABLE_ITERATOR, arena, reader.getNativeHandle());
            return new SstFileReaderIterator(reader, pointer.get(JAVA_LONG, 0)) {};
        }
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        return Linker.nativeLinker().downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
    }
}
