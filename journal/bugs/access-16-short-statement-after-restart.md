# A restart behind a proxy gave a short statement with exit code 0

## Found by

A model acting as an independent tester.

## Symptom

With SIGTERM of the store during a download through nginx, `--output` had under 4,000 of 193,273 lines.

## Cause

That of [the truncated reply](clients-1-truncated-reply-behind-proxy.md), which another tester found with SIGKILL.

## Fix

The same.

## Test

The same.

## Cost

The same.
