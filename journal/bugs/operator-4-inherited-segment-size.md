# A clone's inherited segment size stopped every process

## Found by

A model acting as an independent tester.

## Symptom

A cluster had taken a segment size of 64 from its clone source. After the loss of the catalog, with the source gone, the coordinator assumed 256 and refused every store and worker.
A node that was created while its source was down adopted the source's size at its next restart, and exited 2.

## Cause

The source's size was treated as configured, and the default was applied before any store was heard.

## Fix

The source's size is only the default of a new node. Without a configured size and a catalog, the leader assumes one, and saves and distributes no identity until a store confirms
it or all have connected without one. A store with another size ends the leadership, and the next one uses that size. A source of another segment size is still an input of replay.

## Test

`TestInheritedSegmentSizeOutlastsTheSourceAndTheCatalog`, `TestClone/into_a_node_with_another_segment_size`.

## Cost

One more leadership after the loss of the catalog. A node whose source was down at its creation replays instead of cloning if their sizes differ.
