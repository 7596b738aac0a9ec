# Merged index

## Problem

Segments arrive in any order, hundreds a second, and must be searchable at once. A lookup must not probe each of 187,500
segments, and "not found" needs the exact set that was searched.

## Choices made by reasoning, not built twice

- **Own runs, not an embedded LSM store.** Runs arrive sorted and uniformly spread over the key space, so each would overlap
  every level. Size tiers with a fan-in of 16 write an entry at most four times. Listing the segments in each file replaces
  both a write-ahead log and a manifest.
- **Filters on disk.** In memory they would take 14 GB at 5.6 billion transactions. A 64-byte line with its own checksum
  costs one small read and is verified before it can cause a wrong "not found".
- **Trust lines have a 128-bit suffix.** The first idea was 32 bits. Two lines of one account would then collide after 2^16
  tries, and a listing that takes the newest change of each key would hide one. Confirmation removes false hits, but cannot
  restore a lost one.
- **Accounts are hashed**, because a sender can choose a destination's bytes and so collide with a truncated key for free.

## Measured changes

`BenchmarkIndex`, on a shared machine under load.

| Change | Before | After | Method |
|---|---|---|---|
| Loser tree with a branch-free comparison, for a binary heap whose sifting was 48% of a merge | 760–842 ns a transaction | 494–578 ns | Three alternating runs, 780 segments added without pause |
| At most 256 entries a block: newest change of an account, 7,800 segments | 376 µs | 222 µs | One run of each, side by side |
| The same: size | 26.7 B a transaction | 27.2 B | Exact |

A frequent key's entries take one byte each, so a 2 KiB block held 2,000 of them, and a lookup decoded that in every run.

The first benchmark flattered lookups (12 µs at both sizes): adding without pause built a backlog, merges took up to 256
inputs, and 2 to 4 runs remained. It now waits for merges after each segment, which leaves 21 and 42 runs.

## Missed

Key extraction takes 1.5 to 1.8 µs a transaction at 13 a ledger, against a goal of 1. About 40% is the SDK's views measuring
entries and envelopes, and 27% is SHA-256 of accounts and ledger keys. A hand-written size function for account entries
would remove part of the first, at the price of a second definition of their layout; it was not tried.
