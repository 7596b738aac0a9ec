# Baseline

`baseline` is commit `60238a7ff16d49874571c1180b8d9b714b5ec407`, the first that does the whole job. Later versions are
measured against it.

One run of `sim run` on the standard scenario (2M ledgers, 9,998,098 transactions, six faulty mirrors, two workers
killed, live tip), measured on 32 vCPUs of an AMD EPYC (family 26) that also served the mirrors and ran other builds:

| Figure | Value |
|---|---|
| Time to synced | 34.1 s |
| CPU of all roles | 802 core-seconds: workers 694, store 100, coordinator 7 |
| Mirror bytes | 3.15 GB fetched, 2.97 GB needed (1.06 times) |
| Node on disk | 17 GB |
| Peak anonymous memory | worker 1.24 GB, store 94 MB, coordinator 69 MB |
| Killed range running again | after 0.32 s and 0.72 s |
| `content_digest` at ledger 1,999,999 | `d704a4c7387baa8c64e4d2aa38e9fd48832300a0540d8020a6ffd15f775b9f8a` |

The checker read every ledger back and found it equal to the reference. The small chain (50,000 ledgers) synced from a
local directory in 1.5 s.

The baseline already has batch signature verification, since the engine was tuned before the coordinator existed. Ratios
against it therefore leave out that gain, which the signature entry gives by itself.
