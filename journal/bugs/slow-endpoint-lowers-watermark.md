# A slower, current endpoint did not count for a recovery

- **Found by:** a model acting as an independent tester.
- **Symptom:** a node followed two endpoints, one 100 ledgers behind and one that took 0.6 s for a reply. On restored directories it reported the watermark 2106, after 2195.
- **Cause:** the recovery's target was the first poll, which ends 0.5 s after the first answer. An endpoint that was down for that poll did not count either.
- **Fix:** `updateRecovery` has no target until [every endpoint has given its tip](../cold-start-guard.md#which-endpoints-count).
- **Test:** `TestRecoveryWaitsForEveryEndpointOfTheSettingsAndTheConfiguration`, and `testdata/bugs/consensus/slow_current_endpoint_lowers_watermark.py`.
- **Cost:** after a reboot, one dead endpoint withholds the watermark until it answers or a command removes it. A recovery sends each endpoint three more requests.
