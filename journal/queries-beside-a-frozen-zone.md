# Queries beside a frozen zone

## Problem

On 175 workers and 18 stores, the leader's zone was frozen during a sync. The other stores refused 12 data queries 6 to 10 s later, and their slowest replies took 5 to 9.6 s until the sync ended.
Without faults, the p99 was 197 ms. The goals are no refusal and a p99 of 500 ms from 5 s after the freeze, and 100 ms without faults.

## Method

At the debug level, a store logs each step of a read that takes 50 ms or more. The causes so far are in [the bug's entry](bugs/reads-wait-for-a-frozen-store.md).
