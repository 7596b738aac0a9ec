# A network URL's key reached status, the audit report and the logs

## Found by

A model acting as an independent tester.

## Symptom

An endpoint's error quoted the request target, and the keys in its path and query appeared wherever that error did.

## Cause

The client removed only the `url.Error` wrapper from text that the server had written.

## Fix

Every text of the server passes `HideAllButOrigin`: RPC errors, the health status, and the errors of net/http and of the decoder. It hides each word of the URL's user information, path and query values,
in any case, and each word that shares 8 characters with one. Comparing words, not whole strings, also covers escaped and shortened quotations. No shape of a key is assumed.

## Test

`TestErrorsHideTheURLThatAServerQuotes`.

## Cost

A harmless word of the path, such as `v2`, is hidden in the server's text too.
