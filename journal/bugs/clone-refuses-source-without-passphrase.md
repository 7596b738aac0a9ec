# A clone exited 1 while its source had not found its passphrase

## Found by

A model acting as an independent tester.

## Symptom

`sync --clone-from` exited 1 with "not a history archive" while the source was `starting` and its mirror delayed the header files.

## Cause

Such a source answers 404 under `/archive/` and 503 for its manifest. `probeSource` needed a manifest to overrule the 404.

## Fix

If the archive lacks its files and the manifest fails transiently, the probe reports an outage, so the sync warns and starts. If the manifest shows a checkpoint, the archive is probed again, since the source may have reached it between the two requests.

The first version also took a 403 or an HTML page for an outage, so that a wrong URL was not refused at once. A tester found that, and only a transient status counts now.

## Test

`clones/clone_refuses_source_without_passphrase.py` and `TestNodeWithoutArchiveIsRefusedUnlessItsManifestFailsTransiently` fail without the fix. No test covers the second probe.

## Cost

A wrong URL whose server answers 404 for the archive and 5xx for the manifest gives a warning instead of exit 1.
