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

## Bad pages, and the space of a merge

Three faults appear only at terabytes. A file could reach 128 GiB, and one bad page discarded it. Its merge needed as much free space, of which the store
reserved 8 MiB. And a merge without space filled the disk and failed, every second.

| Option for a bad page | Result |
|---|---|
| Rebuild only that page's keys | Not built. Keys are hashes, so every segment of the file must still be read |
| Copy the page from a replica | Not possible: each store merges another set of segments |
| Smaller files alone | A file of 8 GiB still covers hundreds of gigabytes of segments |
| **XOR parity in a second file** | A page costs 32 page reads. The run's format is unchanged, and existing files get parity at the next start |

Files are also limited to 8 GiB, which bounds the reservation at 13 GiB and saves the fourth write of each entry. The price is projected at up to 85 large files
in place of 17, for a store that holds all 5.6 billion transactions. Reed-Solomon codes would repair two pages of one group; that was not tried.

CPU seconds to add 127 runs of `large-state` (597 MiB) and merge them twice, on tmpfs and 3 cores of a machine with a load above 100. Each pair of columns alternated.

| Step | Release 3b8b471 | With the step |
|---|---|---|
| Parity from a second read of each new file, with groups sized by the file | 7.0, 6.8, 6.7 | 7.8, 8.0, 7.3 |
| And keys inside the loser tree, filter bits set on words, and fewer copies of entries | The same runs | 6.9, 6.9, 5.1 |
| And parity computed while the run is written, which needs a fixed number of groups | 6.4, 6.9, 6.6, 6.5 | 6.5, 6.0, 6.3, 6.3 |

The guess was that parity would cost 5%. It cost 10% of the profile, nearly all in the second read. The three changes of the second row were not measured apart.
The net gain of about 5% is near the noise.
