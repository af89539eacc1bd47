# Control members that move, or that disagree about the past

## New addresses

etcd reads its members' addresses from its own data, and changing one needs a quorum. Members that all moved dialled the old addresses for ever.

| Option | Verdict |
|---|---|
| Always take `--members` | After `members replace`, a list that is out of date would undo the change. |
| Mend the folder, and then record the move through Raft | etcd replays that entry at each start and applies it to its connections, so a second move would be undone. This is from its source. |
| **Mend the folder, if this member and most others have moved** | Chosen. An old list never has its own member at a new address. Any other difference is logged with the command to run. |

## A majority that goes back

Two of three members are rolled back in place, and the third is not. I expected one panic, from Raft's check of the commit index. A test found three outcomes.

- The pair's leader hears that the third has more entries than it does. It tries to send a snapshot, and panics if the store is too young to have one. That panic
  bypasses the logger, so nothing can catch it. A new store now pads its log to 101 entries, at which etcd makes the first.
- If the pair has passed the third by then, Raft sees nothing wrong, and the third adds their entries to its own history.
- If the third has the higher term, it leads, and the pair adds its entries to theirs. Two members then listed a node that the leader lacked, at the same revision.

So each follower compares its record of restarts with its leader's, before it serves and once a second, and joins afresh if they differ. Comparing only the last
restart missed the third outcome in three runs of eight, since a later restart reached both histories at one revision. Eight were [too few as well](bugs/control-histories-differ-behind-eight-restarts.md), and it now compares up to 120.
A hash of all keys would be exact, but reads the whole store. If the followers that leave are the majority, the store stops, and they say how to rebuild it.

Repeating the test showed a fourth outcome, in about one run of fifteen: the third member leads, commits nothing, and so never answers a comparison. A member that has
a leader and cannot get through now compares etcd's hashes, which need no commit. If they differ, a leader leaves, and a follower logs how to rebuild the store.

## Tallies

Restarts do not show every difference, and a member that was only paused served from its own history until its next comparison. The [checksums of a member's keys](bugs/damage-inside-a-control-value.md) give the exact hash
without reading the store: their sum changes with each put, and a member keeps it for its last 4,096 revisions.

A roll call names the caller's revision, and each member answers with its tally for that, or for its own if that is lower. One that differs does not count as present. So no swap passes a member that most others contradict.
A node's read needs a call that began within 2 s, under the same leader and term. A member of an earlier release, or one with no revision in common, counts as before.

| Who leaves | Verdict |
|---|---|
| A follower that differs from its leader, as for restarts | One damaged leader would empty the two sound members. |
| The member that a majority outvotes, at once | Built first, and wrong. Two members that had gone back added the third's entries to their own, agreed on that mixture, and drove out the only true history. |
| **The same, at its fourth comparison in a row** | Chosen. Followers whose restarts differ from their leader's have left by then. The outvoted member serves no node meanwhile. |

## What is left

A member that differs only in entries that change no key gives no wrong answer. If it stalls, `status` reports that it takes no part.
