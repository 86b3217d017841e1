package dev.tessaline.server.resp;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/** One SCAN: a page that ends where a {@link ScanCursor} can continue. Confined to one data loop. */
final class PageListing implements ClientCall<ScanPage> {
    private final KeyValueService service;
    private final ScanOptions options;
    private final ClientCall<Reply> call;
    private final TokenRange range;
    private final ScanCursor form;
    private final long firstToken;
    private final List<Key> keys = new ArrayList<>();

    /** {@code range} has the tokens that the pattern can match, and consists of whole slots. */
    PageListing(KeyValueService service, ScanOptions options, TokenRange range, ClientCall<Reply> call) {
        this.service = service;
        this.options = options;
        this.call = call;
        this.range = range;
        this.form = ScanCursor.selectForm(options.cursor(), service.isActive(FeatureLevel.LEVEL_6));
        this.firstToken = Math.max(range.first(), form.toToken(options.cursor()));
    }

    void start() {
        if (firstToken > range.last()) {
            finishPage(range.last());
        } else {
            service.scan(new TokenRange(firstToken, range.last()), options.recordCount(), this);
        }
    }

    @Override
    public void onSuccess(ScanPage page) {
        page.keys().stream()
                .filter(key ->
                        options.matchesType(page.hashKeys().contains(key)) && options.matchesName(key.getBytes()))
                .forEach(keys::add);
        long lastToken = page.lastToken();
        if (lastToken == form.getLastTokenOfBlock(lastToken)) {
            finishPage(lastToken);
        } else if (form.getFirstTokenOfBlock(lastToken) > firstToken) {
            finishPage(form.getFirstTokenOfBlock(lastToken) - 1);
        } else {
            service.scan(new TokenRange(lastToken + 1, range.last()), options.recordCount(), this);
        }
    }

    private void finishPage(long lastToken) {
        long nextCursor = lastToken == range.last() ? 0 : form.toCursor(lastToken + 1);
        List<Reply> names = keys.stream()
                .filter(key -> key.getToken() <= lastToken)
                .map(key -> Reply.ofBytes(key.getBytes()))
                .toList();
        call.onSuccess(Reply.ofArray(Reply.ofText(Long.toUnsignedString(nextCursor)), Reply.ofArray(names)));
    }

    @Override
    public void onFailure(Exception cause) {
        call.onFailure(cause);
    }

    @Override
    public long getDeadlineNanos() {
        return call.getDeadlineNanos();
    }

    @Override
    public boolean isCancelled(long nowNanos) {
        return call.isCancelled(nowNanos);
    }

    @Override
    public boolean isProbingClient(long nowNanos) {
        return call.isProbingClient(nowNanos);
    }

    @Override
    public int getMaxReadBytes() {
        return call.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        call.reserveReadBytes(valueBytes, completion);
    }
}
