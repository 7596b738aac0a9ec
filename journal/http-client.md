# One HTTP client for sources

## Problem

Mirrors, endpoints, clone sources, object stores and the node client each had their own `Retry-After`, backoff and stall timer. The same bug was fixed in several of them and stayed in others:
`backup`, `export` and `verify` still ignored `Retry-After`, from S3 and from a proxy in front of a node, and an S3 upload had a fixed 5 minutes, however well it advanced.

## Design

Package `httpclient` has each rule once.

| Part | Rule | Users |
|---|---|---|
| `Client.Do` | The stall timeout of uploads and downloads, `Retry-After`, and redaction | Every kind of source. It is also the HTTP client of the AWS SDK |
| `Breaker` | `Retry-After`, and the backoff after consecutive failures | Every kind of source has one |
| `ComputeBackoff`, `Retry` | The delays between attempts, and their end | Mirrors, lakes, object stores, the node client, backups |
| `StallTimeout` | The other timers of requests are multiples of it | |

`Client` wraps an `http.Client`, and is no `RoundTripper`: redaction must see the `url.Error` that the client adds, and one stall timeout must span the redirects.

## What stays outside

- **The caps** are in the mirror pool, their only user, because it selects a mirror by its free slots. A cap in the transport would queue a request at one mirror while another is idle.
- **The pool's stall timeout** grows with its hedge delay, and excludes the time of the bandwidth cap. It shares only the constant.
- **The backoff of the breaker** applies to mirrors and lakes. The other clients obey only its `Retry-After`. Every poll of the tip waits 500 ms for an endpoint that has not answered, so a delayed request to a dead one would delay each
  ledger, and a node's 503 may concern one file. Neither was tried.
- **An endpoint** records its `Retry-After` itself, since a 429 without the header counts too, and waits for it only if no other endpoint can answer.

## Changed timers

The node client, backups and object stores had delays of 20 ms to 1 s, 500 ms, and 50 ms to 3 s. All now have 25 ms to 2 s, with jitter. An S3 attempt fails after 60 s without progress, not after 120 s or 5 minutes.

Of 44 duration constants with a value of their own in these packages, 5 remain; most of the others keep their names and values, as multiples of `StallTimeout`. The code grew by 74 lines, against the goal.

## Tests

| Earlier test | Now |
|---|---|
| `TestBackoffAfter429GrowsWithTimeAndNotWithAttempts` read a deleted field | The same fault and bound, on the breaker, in virtual time |
| `TestUnavailableFileOfANodeDelaysNoOtherRequest` read a deleted field | The same reply. It sends a second request, which must not wait |
