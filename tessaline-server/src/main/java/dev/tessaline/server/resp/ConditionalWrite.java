package dev.tessaline.server.resp;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.connection.CommandAdmission;
import dev.tessaline.server.resp.connection.Redirector;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServiceCall;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.OptionalLong;
import java.util.function.Function;

/** Runs one {@code RESTOREREPORT} or {@code IMPORTRECORD}. */
final class ConditionalWrite<T> extends ServiceCall<T> {
    private static final int VALUE_INDEX = 3;

    @FunctionalInterface
    private interface Operation<T> {
        void start(KeyValueService service, Key key, ClientCall<T> call);
    }

    private final Key key;
    private final Operation<T> operation;
    private final Function<T, Reply> formatter;

    private ConditionalWrite(Request request, Key key, Operation<T> operation, Function<T, Reply> formatter) {
        super(request);
        this.key = key;
        this.operation = operation;
        this.formatter = formatter;
    }

    static void restoreReport(Request request, EventTimeWrite report) {
        ConditionalWrite.<Boolean>submit(
                request,
                (service, key, call) -> service.restoreReport(key, report, call),
                restored -> Reply.ofInteger(restored ? 1 : 0));
    }

    static void importRecord(Request request) {
        long eventTimeMillis = request.getLong(4);
        var record = new ImportedRecord(
                request.getBytes(VALUE_INDEX),
                Math.max(VersionedValue.NO_EXPIRY, request.getLong(5)),
                eventTimeMillis == -1 ? OptionalLong.empty() : OptionalLong.of(eventTimeMillis),
                request.getBytes(2));
        ConditionalWrite.<ImportedRecord.Outcome>submit(
                request, (service, key, call) -> service.importRecord(key, record, call), outcome -> switch (outcome) {
                    case ImportedRecord.Finished(boolean stored) -> Reply.ofInteger(stored ? 1 : 0);
                    case ImportedRecord.Unconfirmed(byte[] ticket) -> Reply.ofBytes(ticket);
                });
    }

    private static <T> void submit(Request request, Operation<T> operation, Function<T, Reply> formatter) {
        request.checkKeyLength(1);
        request.checkKeyWritable(1);
        Key key = Key.of(request.getBytes(1));
        request.getConnection().checkRedirect(request, key.getToken(), Redirector.Effect.WRITE);
        CommandAdmission admission = request.getConnection().getAdmission();
        admission.getLoop().hotKeys().countOperation(key, true);
        admission.addCommand(new ConditionalWrite<>(request, key, operation, formatter));
    }

    @Override
    protected int estimateTransferBytes() {
        return key.getBytes().length + request.getRawArguments().getLength(VALUE_INDEX);
    }

    @Override
    protected int estimateResultBytes() {
        return 0;
    }

    @Override
    protected boolean isAfterEarlierOperations(KeyValueService service) {
        var record = new RecordBuffer();
        record.setKey(key);
        return service.hasBacklog(record);
    }

    @Override
    protected long getFirstToken() {
        return key.getToken();
    }

    @Override
    protected void startCall(KeyValueService service) {
        operation.start(service, key, this);
    }

    @Override
    protected Reply formatResult(T result) {
        return formatter.apply(result);
    }
}
