# S3

Mirrors, data lakes, exports and backups needed S3, with private buckets and other servers than AWS.

| Decision | Options | Choice |
|---|---|---|
| Library | The AWS SDK, minio-go | The AWS SDK, whose credential chain is the usual one. minio-go was not tried |
| Mirrors | The SDK's `GetObject`, or a presigned URL for each request | Presigned, so that the pool's ranges, resumption, hedging and backoff apply unchanged, and the SDK adds no retries |
| Public buckets | A flag, or anonymous requests without credentials | Anonymous when the chain's last source, the instance role, fails. That is believed for 5 minutes. A configured source that fails is an error |
| Credentials in the URL | Accept and redact, or refuse | Refuse. An error keeps only the server's code, since its text may quote the access key |

The SDK cannot presign without credentials, which the test of a public bucket found. An anonymous URL is signed with a dummy key and
loses its query.

The tests run against SeaweedFS 4.18, which takes about 17 s to start. Nothing was run against AWS itself, so the discovery of a
bucket's region and instance roles are untested.
