# Where the time goes

## The question

On one machine the workers, the stores and the mirrors share cores, one disk and a loopback link, so it cannot show what 175 workers wait for. Three things need separate machines:
how much of a worker's time is spent waiting for the stores' first loads, for lookups and for uploads; whether the stores' links or cores limit the steady state; and what the last workers are doing.
