# A withheld watermark refused the commands that end it

- **Found by:** a model acting as an independent tester.
- **Symptom:** `settings set network=...` and `settings apply` exited 1 with "the watermark is withheld", and `store drain --wait` never ended. No release had this bug.
- **Cause:** their checks read status. So did the question before fewer replicas, and `mirror add`, which then skipped most of its check.
- **Fix:** they all read [`AdminStatus`](../cold-start-guard.md#commands-while-the-watermark-is-withheld), which omits a withheld watermark.
- **Test:** `TestCommandsWorkOnAHaltedNodeThatWithholdsItsWatermark`, `TestAdminStatusOmitsAWithheldWatermark`, and `testdata/bugs/consensus/withheld_watermark_refuses_settings.py`.
- **Cost:** one more internal procedure.
