# Scanning one hash tag

## Problems

1. `SCAN MATCH {tag}*` walked the whole ring, so a depot of 1,000 keys took as long to list as the cluster.
2. The log's index had one unordered table per slot, and each page visited all of it. Listing a large tag took quadratic time.

## Options for the index

| Option | Result |
|---|---|
| An order-preserving hash function | Not built. A node that owns part of a slot, or receives keys in token order, would get long probe sequences. |
| A cache of each slot's sorted tokens | Not built. Every insertion invalidates it, and a scan must see each acknowledged key. |
| Split a large table 16 ways by token, recursively | Chosen. It also bounds the time to grow a table, and replaces the partial sort of a slot's tokens. |

A table splits when it would grow with 2,048 keys or more. Smaller slots keep their single array lookup; a million keys in one
slot add three. Sibling tables merge below 512 keys. The first version failed its test of merging. The first guess, that
expired cells were counted, was a real defect but not the whole cause: the sweep merged only one level per cycle.

## The slot of a pattern

Only a literal prefix decides the slot: `*{a}*` matches `{b}{a}`, whose tag is `b`. The coordinator ends the scan at the slot's
last token. The request to replicas has no last token, so on the last page they read up to `COUNT` headers beyond the slot,
which the coordinator discards. That constant cost did not justify a new wire format.

## Measurements

Three nodes with `--memory 2g` and the client shared four cores of a busy host. They held 500,000 untagged keys and four tags,
1.6 million keys in all. `COUNT` was 250, and every listing was compared with the keys written. Each version ran on one
cluster, one after the other; each figure is one pass.

| | Before | After |
|---|---|---|
| Median page, 100,000 keys under the tag, in ms | 3.7, 2.4, 2.4 | 1.7, 0.8, 1.1 |
| Median page, 1,000,000 keys under the tag, in ms | 7.4, 6.2, 6.9 | 1.5, 0.8, 1.1 |
| Listing a tag of 1,000 keys, in s | 36.7 (6,444 pages) | 0.009, 0.032, 0.041 (5 pages) |
| Listing a tag of 10,000 keys, in s | 36.5 | 0.050, 0.036, 0.038 |
| Listing a tag of 1,000,000 keys, in s | 32.1 | 4.5, 5.7, 5.2 |

The first two rows use `MATCH *` from the slot's first cursor, so they show the gain of the index alone. The page counts show
that of the pattern alone.
