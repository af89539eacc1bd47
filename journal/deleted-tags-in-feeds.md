# What a tag's feed shows after the tag is deleted

## Problem

`cascade del --tag` is how an application deletes an account. The feed is read from the log, which keeps an entry until its 256 MiB are used up, and on a quiet cluster that takes
months. So any token could follow the tag from an old position and read the account. A test with a read-only token got all 602 values, through the Go client.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Erase the values from the log | Each entry's hash chains over all before it, and followers catch up from those bytes. |
| Answer `TRIMMED` for a position before the deletion | A consumer that is one entry behind must scan, and never learns of the deletion. It needs the same search anyway. |
| Keep a tombstone for each deleted tag in the state | It changes the formats of the state and of snapshots, keeps the account's name for ever, and misses the deletions from before the upgrade. |
| Index the log's deletions as they are appended | Every append on every follower would parse its effects, and a log full of `DELTAG`s would take several times its size in memory. |
| Search the log for each watched tag, and remember the result | Chosen. |

A deletion that erases an entry comes later in the same log. So a copy that can give an old value, and has applied the deletion, can also find the deletion. That holds after a restart,
and after a snapshot the log has no older entry at all. Nothing is stored, and deletions from before the upgrade are covered.

A node already keeps a record for each watched tag, which hears of every applied entry. It now also holds the tag's last deletion, and the position from which that is known. A reader that is further back makes
the node search backward from there, but only once its page has a change of the tag. The search stops at the first deletion that it meets.

The feed then jumps to the deletion, in the same answer. A consumer that is told a later position has therefore got the deletion too, and ends in the right state on whichever copy it goes on.

## Price

- A tag's feed is no longer every write. A consumer that must see each one, such as an audit, follows the shard with the admin token. That feed is unchanged, and the admin can take backups anyway.
- A reader that starts far back makes the node read that stretch of the log twice. One that keeps up costs no read. A record that took a search is kept for about a minute, so that a slow reader pays once.
- A tag's hash has 128 bits where it had 64, since a collision would now hide changes.
- A copy that has yet to apply the deletion still shows the values, as its `GET` does, for at most 5 s.
- The bytes stay in the log's files until those are trimmed.

`cascade verify` required every put in every feed. It now lets a tag's own feed skip only what comes before a deletion that the same stretch delivers, and holds a shard's feed to the old rule.

`TestADeletedTagsFeedGivesTheDeletionAndNoOldValue` shows the fix.
