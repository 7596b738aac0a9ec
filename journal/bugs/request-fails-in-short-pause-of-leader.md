# A request fails in a pause of the leader that c11488c6 survived

**Found by** a model that compared a replaced test with its replacement. The pause that it had to survive had fallen from 3 s to 1.25 s.

**Symptom.** A request for the end of history that started with a pause of 3 s got a doubt.

**Cause.** Its one call to the leader timed out after 3 s, before the store counted the leader as absent.

**Fix.** If the session has ended, the request calls again until the leader counts as absent, 3 s after that end.

**Test.** `TestFollowingNodeNeedsItsLeaderToEndHistory`, which also asserts the watermark without a leader again.

**Cost.** If the leader stays away, such a request gets its 503 after up to 6 s instead of 3 s.
