# Trying to break shallow meta chunks, merged buckets and MinLZ objects

A model that wrote none of [shallow meta chunks](shallow-meta.md), [merged buckets](mirror-bytes.md) or [served buckets](served-buckets.md) read their code and ran it. It found no wrong ledger and no lost data.

## Found

| Defect | How | Outcome |
|---|---|---|
| An object with intact pages but another hash was never replaced. `verify` quarantined its segment as "being replaced", and the new copy kept the object, since only its pages were checked | Such a file in one of two stores | Fixed: while its segment is quarantined, an object must have its hash. With real processes it was replaced within 8 s. The cause is older than MinLZ |
| A `GET` that had just found that mismatch fell back to a stream, which sent the wrong content with status 200 and then broke off | The same run | Fixed: it fails before the first byte. A bucket of over 256 MiB is always streamed, and only lacks its gzip trailer |
| False meta could name a key above a store's limit on a query. The worker would repeat that query without end, where a whole snapshot refuses the copy | Reading; the test shows the oversized query, not the loop | Fixed: a key that no record can hold is absent without a query |
| Whole and shallow states both accept a false RESTORED change of a TTL, and STATE relabelled as RESTORED on a persistent entry that is live. The manual called each RESTORED value proven | The comparison below: 190 accepted copies in 512 ledgers | Open, and now documented. It is not new, and appears only in raw meta. Requiring an expired TTL in the same list would refuse them, but a rule that is wrong for one public ledger halts the sync, and few public restorations are recorded |
| A read that finds an object's hash wrong does not report the damage or try the other replica, and the scrub checks only pages | The first run | Open: that bucket fails on that store until `verify` runs |

`HEAD` of a MinLZ object has no `Content-Length`, unlike ad0d03ff. That is documented, since the size needs the compression.

## Tried without a finding

| Question | Method | Result |
|---|---|---|
| Does a shallow state refuse what a whole one does? | 12 forgeries from the chain's earlier values, on every ledger from 1,408 to 5,119: outdated STATE and RESTORED values, false modification ledgers, relabelled changes, added creations, restorations and evictions, omitted evictions, false state sizes | The same error text or the same canonical meta each time. 512 ledgers of it are in `TestShallowSession`, which fails if a shallow hot archive is not consulted |
| The same for a whole sync | A lake with one false STATE, or without one ledger's evictions; with and without `#trusted=true`; `remote_level` 5 and 11 | The same exit code, watermark, digest and `trusted_meta` range in all four pairs |
| Equal digests under faults | `mainnet-small.json` with three other seeds; then four seeds of 23,000 to 25,000 ledgers that reach protocol 12 at once, with three faults of stores, at `remote_level` 5 or 6, one with `--engine meta` | Each equals its run at level 11. The four had 431 to 589 rounds and no fallback |
| Campaigns of the kind `contracts` | Seeds 701 to 730 simulated, and 701 to 708 with real processes | All passed |
| Real keys | Every record of the 543 recorded buckets, 336,165 of all ten types: by key, by selector, and its boundary | All equal |
| A panic on an unproven bucket, which is now indexed before its hash is known | 862,000 fuzzed pairs through the index builder and the merge | None. The reader of the hash checks the framing first |
| `/archive/` for a 34 MB object | The file and two ranges, from ad0d03ff, a new node, an upgraded one, clones of both, a restore, and replicas of mixed encodings | The generator's bytes. So does the deriver alone at 256 MiB and just above |
| Backups | Of each version, and a new run over an old backup; `verify`; restores; ad0d03ff cloning a new node | All intact. ad0d03ff names the newer format, and replays from the node's archive |
| A forged object in a backup | One flipped bit, or a cut at a block boundary, with valid page checksums | `verify` fails, and a restore stores the true object |
| Every copy of an object is deleted | | It is made again |

The comparison of forgeries, the real keys, two of the digests and one object were repeated after lookups of offers and contract data had moved to hashes.

**A wrong first attempt:** `mainnet-small.json` at `remote_level` 5 hardly tests lookups. It had 8 rounds and 9 fallbacks, probably because its merges with shadows end after the tip.

Only read, not run: the race of a slow load, signatures that are verified ahead, and the public network's repairs at protocol 24 on a shallow state.
No recorded chain ran shallow: the archives lack the earlier snaps, and the recorded meta is too short to reach a deep level.
