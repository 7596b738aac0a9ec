# Voters on slow links split their votes

## Found by

The simulator's `late-voters`, in which a round trip between two voters takes 4 s. All times are virtual.

## Symptom

The watermark lagged by 102 s, against a limit of 75 s. It did so in 1 of 40 orders of events at 432b497e, and in 2 of 40 at cb9ad2f8.

## Cause

The voters stand in turn only on fast links. On slow ones each draws a timeout of 10 to 20 s, and a message takes 2 s. Raft lets a pre-candidate grant another's pre-vote, so all that stand within 2 s become candidates.

| Time | Event in the failed run |
|---|---|
| 10.5 s | The delay starts. The raft leader hears no voter, and steps down |
| 31.9 to 32.5 s | All three voters stand, and each then votes for itself |
| 61.3 s | The next election has a winner |
| 63.4 s | Before its first commit, a coordinator's allowance for elections ends, and it leads a cold start |
| 90.4 s | The new scheduling leader resigns, since no store has connected within 3 s |
| 106.7 s | Its successor is ready |

## Fix

A pre-candidate that grants the pre-vote of a lower raft ID discards the grants of its own. Votes split only if two pre-votes cross, and then exactly one of the two withdraws.
It does so once in a term, or a voter that sends but cannot receive could prevent every election.

| Option | Why not |
|---|---|
| Turns that grow with the round trip | The voters measure different round trips, and lose the leader at different times, so the turns would have no common start |
| A longer allowance before the cold start | A split would still cost about 22 s, and could repeat |
| Extend the delay of a resignation by the link delay | It also keeps a leader that alone has a slow link. In the 80 runs before the fix, only the three that failed had a resignation |

## Test

| Check | Before | After |
|---|---|---|
| `TestVotersWhosePreVotesCrossElectALeaderInTheNextTerm` | 0 of 20 passed | 300 of 300 |
| `late-voters` with `-repeat` | 77 of 80 passed | 160 of 160, with a lag of at most 54 s |

## Cost

If the voter with the lower ID fails during that election, the other waits for its next timeout.

Two voters can still split their votes over a slow link that neither has measured. Their timeouts are then shorter than the round trip, and the next pre-vote ends the withdrawal.
The first version of the test met that case. It now opens the link between the followers before the kill.
