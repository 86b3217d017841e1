package dev.tessaline.core.replication.protocol;

/** Receives the replies of one replica to one coordinator. Both calls for a group of replies occur in one task. */
public interface ReplyReceiver {
    /** Acknowledges nothing, because it is below the end position of every batch. */
    long NO_POSITION = 0;

    /** Replies are announced in groups of this many, whose rounds fit in the processor's cache. */
    int PREFETCH_COUNT = 64;

    /** Hints that the replies for {@code roundIds} from {@code fromIndex} to before {@code toIndex} follow. */
    default void expectReplies(long[] roundIds, int fromIndex, int toIndex) {}

    void addReply(Reply reply);

    /**
     * Ends a group of replies to requests of {@code kind}.
     *
     * @param acknowledgedPosition the end position of a {@link RequestBatch} of which every request now has a reply
     */
    void finishReplies(RequestKind kind, long acknowledgedPosition);
}
