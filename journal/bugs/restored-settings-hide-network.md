# Restored settings hid the network from a recovery

- **Found by:** a model acting as an independent tester.
- **Symptom:** directories were restored from before `settings apply` had added the network. The node was `synced` at 2047, after 2087, although every configuration had the endpoint.
- **Cause:** the recovery took its endpoints from the restored record, which is what it distrusts. A replaced, frozen endpoint had the same effect.
- **Fix:** [the endpoints of the leader's configuration count too](../cold-start-guard.md#which-endpoints-count), until a command states the endpoints.
- **Test:** `TestRecoveryWaitsForEveryEndpointOfTheSettingsAndTheConfiguration`, and `testdata/bugs/consensus/restored_settings_hide_network.py`.
- **Cost:** the node does not follow a configured endpoint by itself, so it has no status until `settings apply` or `settings set network=URL`. The record has a new optional field.
