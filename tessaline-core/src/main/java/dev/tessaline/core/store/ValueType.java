package dev.tessaline.core.store;

/** What the bytes of a record's value mean. */
public enum ValueType {
    STRING,
    /** The encoding of {@link HashFields}. Since feature level 5. */
    HASH
}
