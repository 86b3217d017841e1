package dev.tessaline.checker;

/** What the keys hold before the first recorded operation. */
public enum InitialState {
    /** Every key is absent. */
    ABSENT,
    /** Each key is either absent or holds {@link HistoryChecker#PREEXISTING}. */
    UNKNOWN
}
