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

## One policy for every request

**Problem.** Mirrors used presigned URLs and everything else the SDK's operations, so each kind of request had its own faults: a mirror's error had no S3 code,
`export` gave up after the SDK's three attempts while `backup` had a loop of its own, and nothing reacted to a wrong region or to replaced credentials.

| Decision | Options | Choice |
|---|---|---|
| Mirrors | Parse the XML of a presigned request's error, or call `GetObject` and take its raw response | `GetObject`, with the pool's headers added after the signature. Presigning and its dummy key are gone, and errors, regions, credentials and the requester's header need no second implementation |
| Retries | A loop around each operation, or the SDK's loop | The SDK's, since a streamed multipart upload can repeat only a part. It counts attempts, so a middleware inside it ends it by time. Its retry budget is off: 500 tokens at 5 a retry allow 100 retries in all, for up to 64 uploads |
| Regions and credentials | New clients after a failure, or values that each attempt reads | Each attempt reads them, for the same reason |
| A public bucket with a foreign key | Fall back to anonymous on `InvalidAccessKeyId`, or a parameter | The parameter, which the error names. A fallback would turn a mistyped key of a private bucket into `AccessDenied` |
| Object Lock | The SDK's CRC32, or `Content-MD5` | `Content-MD5`. The SDK sends CRC32 as a trailer over TLS, which compatible servers often reject |
| Overlapping backups | A lock object with a lease, or conditional writes of the manifest | Conditional writes, which need no clock, and leave nothing behind after a kill. The digest files need them too: the slower run shortened the last one |

AWS's replies in the tests come from a proxy before SeaweedFS, with the error codes that AWS is known to use.
