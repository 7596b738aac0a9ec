# A withheld watermark hid a halt from the commands

- **Found by:** a model acting as an independent tester.
- **Symptom:** on a copy of a halted node's directory, `sync --exit-when-synced` and `status --wait` never exited, and `audit` and `backup` exited 1. No release had this bug.
- **Cause:** the refusal of status had the halt only as text, and the commands looked only at `Status.Halt`.
- **Fix:** the refusal has a `HaltSummary`, which the 503 gives as `halt`. `audit` and `backup` ask for status first, since a store's other replies only wait.
- **Test:** `TestCommandsWorkOnAHaltedNodeThatWithholdsItsWatermark`, `TestSyncExitsAtAHaltBehindAWithheldWatermark`, and `testdata/bugs/consensus/withheld_halt_hangs_commands.py`.
- **Cost:** one more request in `audit` and `backup`. They exit 3 without a report or a backup, since both would state the watermark.
