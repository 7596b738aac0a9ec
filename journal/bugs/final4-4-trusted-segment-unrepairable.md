# A correct lake made a segment from a trusted lake unrepairable

## Found by

A model acting as an independent tester.

## Symptom

Ledgers were stitched from a `#trusted=true` lake whose meta fails the state proof. After every copy was lost and a correct lake added, the repair halted, naming both lakes.

## Cause

A copy that contradicts the proven state was replaced by the proven meta before the search, so the stitched bytes were no candidate.

## Fix

Such a copy is a candidate in the form in which trusted meta is stored. The content digest selects it, and it stays `trusted_meta`. The tester still saw the halt if commit 3652da2 stitched the unfinished segment, since its catalog lacks the digests.

## Test

`TestTrustedCopyWithAWrongStateIsSelectedBesideAProvenOne` fails without the fix. `meta/trusted_segment_is_unrepairable.py`.

## Cost

One more encoding of each candidate during such a search; not measured.
