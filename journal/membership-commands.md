# Identity and membership, as an operator sees them

## Problem

A cluster could be configured by the number of its stores. Any empty stores then looked like a new node, and members files, admission files and a second volume only narrowed that.
The consensus now needs `node_id` and `store_names`. Operators must get both without work, in a new cluster and in an existing one.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does `node_id` come from? | `init` writes a random one | A hash of the secret needs no key, but a new secret would then orphan every directory |
| The name of a store without `--name` | The only one of `store_names`, or the one that is its host name, with or without the port. Otherwise exit code 2 | The first free name: two empty stores could swap names, and a spare could stand in for a member again |
| The ID of an upgraded cluster | That of its old records, so every machine derives the same, and one `upgrade` suffices. Older directories have none, and need the command each | Adopting any old directory at the start would serve a predecessor's data under the new ID |
| How does `upgrade` edit the file? | It prepends two keys and comments out the removed ones, then parses the result | Encoding the parsed document again loses the operator's comments |
| A removed flag, key or variable | Exit code 2, with the step | Ignoring `--reform` would leave an operator waiting for its effect |
| `member remove --lost` while the node has a quorum | A drain of the absent store. A connected one is refused | An error: the operator cannot know whether the cold start ended a moment ago |
| When does `member remove` succeed? | Once the node has a quorum without the members. Until then it exits 4 | Exit code 0 at once, the first version: only the coordinators' memory holds the statement, so a restart undid an acknowledged command |
| A damaged `layout.json` of `sync` | Its checksum fails, and it is rebuilt from the members' directories, which have the ID too | Refusing it would stop an intact node for a file that can be recomputed |
| `sync --coordinators 1` after a run with 3 | `sync` declares the other two lost. It holds the lock, so they cannot run, and it has read their disks. It refuses if only they have the highest watermark | Running them until the node forgets them takes 30 s, and a stop in that time leaves the next start waiting |
