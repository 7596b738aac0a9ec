# An unhealthy second endpoint makes a current node refuse

**Found by** a model acting as an independent tester.

**Symptom.** While one of two endpoints was unhealthy, each failed `getHealth` of the other made `/readyz` 503 for about 1 s: 23 of 331 samples (measured).

**Cause.** `CheckHealth` joined the errors of all endpoints, and the leader applied the second endpoint's statement to the first one's tip.

**Fix.** Each endpoint keeps its own last statement. `CheckHealth` gives no error while the newest ledger is from an endpoint that has answered a poll within 5 s, and has not last called itself unhealthy.

**Test.** `TestUnhealthyEndpointDisputesOnlyItsOwnTip`, and the script `following/unhealthy_second_endpoint_fails_readiness`.

**Cost.** If the current endpoint fails entirely, the other's statement applies up to 5 s later.
