# A resumed Parquet export deleted earlier rows after a failed read

## Found by

A model acting as an independent tester, with an S3 mock on loopback.

## Symptom

Ledgers 1 to 600 were exported. A run for 601 to 700 met connections that ended after their headers. It exited 0, and the partition had only 601 to 700.
A listing with `IsTruncated=true` and no continuation token had the same effect. Elsewhere, one such connection ended `backup`, `export` and `verify`, and `export` advised deleting an intact file.
A reply of 408, 520 or 524 ended an upload.

## Cause

The export took a bare `io.ErrUnexpectedEOF` for a short file, and net/http returns that value for a lost connection. Object storage passed it on, and continued a download only after its first byte.
Each caller had its own rule for which `io.EOF` is real. Reading every caller found the same mistake in these places:

| Failure | It was taken for |
|---|---|
| A connection that ends before the headers, which wraps `io.EOF` | A truncated segment of a backup |
| An absent `AWS_CA_BUNDLE`, which wraps `fs.ErrNotExist` | An absent object |
| A whole object in reply to a ranged request, or another version after a lost connection | The requested bytes |
| A reply without `Content-Length` | An empty, and so absent, segment |
| An empty or HTML reply to a listing | An empty listing |
| A listed size that is outdated, or that of a symbolic link | A file without a footer |
| An absent temporary directory | An absent segment |
| A failed read of the ledger that explains a pending merge | A damaged backup |

## Fix

`objectstore.Store` has the invariant: an error matches `fs.ErrNotExist` only if the server said so, and `io.EOF` only at the object's stated size. `describeReply` enforces it for every error of a bucket.
One reader serves `Get` and `Replace`. It checks each reply's offset, size and ETag, and repeats a request for the retry timeout. A page of a listing must end or continue the listing.

As a second guard, a partition with files but no valid footer is written again in full, up to the watermark. A wrong verdict then costs time and no row.

One replacement after a failed read stays. `backup` replaces a file with a bad sector (EIO in a directory), after other files have shown that the backup is the node's. The new file has the same content.

## Test

`s3_read_test.go` cuts a download and a listing at every byte, and has the first five rows. `TestParquetExportToS3` extends an export while each first reply is cut.
`TestParquetExportRestoresThePartitionIfNoFooterIsValid` and `clonesource/failed_read_test.go` have the rest. Three mocks omitted `IsTruncated`, and one proxy dropped `Content-Range`; they now send what S3 does.

## Cost

One more GET for each Parquet footer that is read. A server must state `Content-Length`, and support ListObjectsV2 for more than 1,000 objects.
