# A brief partition left status at 503 until the stores restarted

## Found by

`sim campaign --kinds clone --seeds 4`, in a scenario that a model wrote.

## Symptom

All processes received nothing for 1 s, and another coordinator took over. The node synced, but status, "latest" and RPC stayed 503 with "waiting for the stores to list their
segments, and to persist and confirm the watermark". The clone had no part in it.

## Cause

Each store logged the end of only one of its two sessions. The session of [the fence](record-2-two-leaders.md) passed each command to its sender through a channel with one slot. When
the partition ended, several commands and the end of the stream arrived together. The sender failed and returned, the receiver blocked on the channel before it had read the end, and
no timeout runs while a command is applied. The store never confirmed another leader.

## Fix

A command stores its sequence number and signals the sender, which never blocks. The handlers of the store's main session and of the worker do not wait for their senders.

## Test

`TestConfirmCommandsDoNotWaitForTheSender` fails without the fix.

## Cost

Not measured. Commands that arrive together now get one answer.
