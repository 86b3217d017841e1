package dev.tessaline.core.update;

import dev.tessaline.core.backup.KeyReplacement;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RecordImport;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ResetEventTime;
import dev.tessaline.core.replication.RestoreReport;
import dev.tessaline.core.replication.UpdateCodec;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Delete;
import dev.tessaline.core.replication.command.DeleteFields;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.command.IncrementByFloat;
import dev.tessaline.core.replication.command.IncrementField;
import dev.tessaline.core.replication.command.IncrementFieldByFloat;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.core.replication.command.SetRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.function.Function;

/**
 * Encodes a {@link KeyUpdate} and its {@link UpdateResult}. Since feature level 5. Reading raises {@link
 * WireFormatException} for malformed input.
 *
 * <pre>
 * update  index of its format:1 arguments
 * result  number:varint value? error?
 * </pre>
 */
public enum KeyUpdateCodec implements UpdateCodec {
    INSTANCE;

    /** The order is part of the wire format, so a new update goes at the end. */
    private static final List<Format<?>> FORMATS = List.of(
            new Format<>(RecordImport.class, RecordImport::decode),
            new Format<>(KeyReplacement.class, KeyReplacement::decode),
            new Format<>(RestoreReport.class, RestoreReport::decode),
            new Format<>(ResetEventTime.class, _ -> ResetEventTime.INSTANCE),
            new Format<>(Delete.class, Delete::decode),
            new Format<>(ConditionalSet.class, ConditionalSet::decode),
            new Format<>(Increment.class, Increment::decode),
            new Format<>(Append.class, Append::decode),
            new Format<>(SetRange.class, SetRange::decode),
            new Format<>(IncrementByFloat.class, IncrementByFloat::decode),
            new Format<>(ChangeExpiry.class, ChangeExpiry::decode),
            new Format<>(SetFields.class, SetFields::decode),
            new Format<>(ReportFields.class, ReportFields::decode),
            new Format<>(DeleteFields.class, DeleteFields::decode),
            new Format<>(IncrementField.class, IncrementField::decode),
            new Format<>(IncrementFieldByFloat.class, IncrementFieldByFloat::decode),
            new Format<>(ReadKey.class, ReadKey::decode),
            new Format<>(Transaction.class, Transaction::decode),
            new Format<>(ReadFields.class, ReadFields::decode));

    private record Format<T extends KeyUpdate & Encodable>(Class<T> type, Function<WireReader, T> decoder) {}

    /** Returns false only for an undated import, and for an update that a test has defined. */
    @Override
    public boolean canWrite(KeyUpdate update) {
        return findFormatIndex(update) >= 0 && !(update instanceof RecordImport record && record.isUndated());
    }

    @Override
    public void write(WireWriter writer, KeyUpdate update) {
        int index = findFormatIndex(update);
        if (index < 0) {
            throw new IllegalArgumentException("update must have a wire format, got " + update.getClass());
        }
        writer.writeVarInt(index);
        ((Encodable) update).encode(writer);
    }

    @Override
    public KeyUpdate read(WireReader reader) {
        return reader.read(readFormat(reader).decoder());
    }

    /** Rejects a nested transaction before reading it, which bounds the recursion. */
    static KeyUpdate readTransactionStep(WireReader reader) {
        Format<?> format = readFormat(reader);
        KeyUpdate update = format.type() == Transaction.class ? null : reader.read(format.decoder());
        if (update == null || update.isExclusive()) {
            throw new WireFormatException(
                    "a transaction must not contain " + format.type().getSimpleName());
        }
        return update;
    }

    @Override
    public void writeResult(WireWriter writer, UpdateResult result) {
        byte[] value = result.value();
        writer.writeVarLong(result.number());
        writer.writeBoolean(value != null);
        if (value != null) {
            writer.writeBytes(value);
        }
        writer.writeNullable(result.error());
    }

    @Override
    public UpdateResult readResult(WireReader reader) {
        return new UpdateResult(
                null,
                reader.readVarLong(),
                reader.readNullable(WireReader::readBytes),
                reader.readNullable(RequestException::decode));
    }

    private static Format<?> readFormat(WireReader reader) {
        return FORMATS.get(reader.readVarInt(FORMATS.size() - 1));
    }

    private static int findFormatIndex(KeyUpdate update) {
        for (int index = 0; index < FORMATS.size(); index++) {
            if (FORMATS.get(index).type().isInstance(update)) {
                return index;
            }
        }
        return -1;
    }
}
