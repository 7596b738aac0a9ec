# A key in the path of a mirror, meta or clone URL was hidden only if it looked like one

## Found by

A model acting as an independent tester.

## Symptom

A key of lower-case letters appeared in status.

## Cause

A path element was hidden by its length, capitals and digits.

## Fix

Every element is replaced by a hash, except `archive`, which is a node's own route, and the paths of `history.stellar.org`. Errors of net/http and a proxy's messages pass the redaction of network URLs, and the error for an invalid URL omits its path.
A meta source keeps the hashes in its name, or two lakes on one host would share it.

One hash of the whole path would be shorter, but the names that earlier versions stored for removed sources could not be converted to it.

## Test

`TestKeyInThePathAppearsInNoErrorOrStatistic`, `TestMirrorIsRemovedAndRestoredByItsHiddenName`, `TestSourcesStayRemovedUnderTheNamesOfAnEarlierVersion`.
`TestNameHidesAKeyInThePath`, `TestNormalizeURL` and the test of cloned provenance expected visible elements, and now expect none.

## Cost

The names of HTTP sources with a path change in status and metrics. A short key can be guessed from its hash. Paths of S3 and file URLs are still shown.
