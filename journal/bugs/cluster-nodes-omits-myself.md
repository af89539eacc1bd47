# A node that owned no shard left itself out of `CLUSTER NODES`

Status: fixed.

The reply had a line for each owner and no other. Lettuce's cluster client, by a reading of its source, fails its whole discovery if one of its first addresses sends no line that is flagged `myself`.

A node now always lists itself, with no slots if it has none, as Redis does. `TestANodeThatIsCutOffLetsItsClientsGo` shows it.
