# The page had false or stale texts

## Found by

A model acting as an independent tester.

## Symptom

A clone's unproven digest had no mark, and a failed clone source no alert. A slow timeline made an old status look current. A token with a non-ASCII letter was refused. A return memo
was labelled as a hash, a bad To gave an error about `at`, and after Forward the Memo field kept text from another search.

## Cause

Separate omissions in the page. The status took the time of the later of two replies, and the token lost every character outside ASCII.

## Fix

Each text is corrected, and the token is sent as UTF-8.

## Test

`TestCloneShowsUnprovenMetaAndAFailingSource` and `TestPageTakesANonASCIITokenOnANodeWithoutMeta`. The age of the status and the three small texts have no test.

## Cost

None known; not measured.
