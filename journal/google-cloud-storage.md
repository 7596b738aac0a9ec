# Google Cloud Storage

## Problem

Galexie writes its lakes to Google Cloud Storage by default, and `gs://` was refused. Through Google's S3 endpoint, backups, exports and restores failed: the AWS SDK signs `Accept-Encoding`, and Google's
front end rewrites that header before it checks the signature. Mirrors worked, since their requests already added it after the signature.

## Options

| Option | Result |
|---|---|
| `cloud.google.com/go/storage` | Not built. It links gRPC and OpenTelemetry, and needs a second implementation of `Store`, of the retries, and of the mirror's range requests |
| The JSON API by hand | Not built, for the second of those reasons |
| The S3 client on Google's XML API, with `golang.org/x/oauth2/google` for tokens | Chosen. The binary grew from 75.40 to 75.82 MB (measured, together with the races of transfers) |

## What differs from S3

These come from the author's knowledge of the XML API, and the mocks imitate them. None was checked against Google.

- A bearer token replaces the signature, and `x-amz-meta-` becomes `x-goog-meta-`. Other `x-amz-` headers are removed.
- A conditional write uses `x-goog-if-generation-match`. Through the S3 endpoint it is not sent, so only the comparison before the write remains, as on any server without conditional writes.
- Deleting an absent object is a 404.
- The SDK's parameter `x-id` is removed, and `Accept-Encoding` follows the signature, for every server.

## Tests

`google_test.go` runs the contract of `Store` and each kind of credentials against a mock that is also the token endpoint and the metadata server. `backups/google_cloud_storage.py` runs every command with both kinds of URL.
A test must always name its credentials or `GCE_METADATA_HOST`: without either, Google's library probes the real metadata address.
