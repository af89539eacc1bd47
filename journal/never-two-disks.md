# A fourth host means three disks, always

## Problem

[Rule S12](enough-disks.md) let two members confirm writes once the other holders had been absent for 6 s, and at once if those were empty or full. The README promised three disks,
and listed the exception as a way to lose writes. The 6 s came from the 10 s of a failover, which I had treated as the stronger promise. It is the weaker one: a refusal can be retried.

## Options

| Option | Verdict |
|---|---|
| Wait 6 s, as before | Any fixed wait leaves faults that are a little longer. |
| Wait without limit while two hosts are absent | A first patch did this. It passed the open test, and ten stories that expected two disks failed. It still confirmed on two disks beside an empty or full follower, and once the planner had given the absent nodes up. |
| Count the shard's hosts: with four or more, never confirm on two | Chosen. The rule no longer depends on why a node is missing, which deleted the list of joiners that "only need time". |
| Three disks on three hosts too | Every restart of a node would stop writes. Not built. |

A dead node counts until an operator removes it, as it does for the second region. A newcomer counts only once it has its copy. Otherwise adding a node to a three-host shard that had lost one would stop its writes.
The layout at first stored too little to keep either rule. [Which hosts count](hosts-that-count.md) has what was added.

## What the first version missed

- **A repeat was confirmed on two disks.** After 3 s a new primary commits its inherited log with two members, so that reads go on. A client that repeated such a write got its receipt.
  A primary now answers no write until it has three hosts (`TestS12ARepeatIsNotConfirmedOnTwoDisks`). A reader could still see that write, until [two disks stopped committing it](bugs/read-shows-write-on-two-disks.md).
- **A lagging follower was never fed.** The primary left it to the tree "while the members could commit". If the tree did not deliver, the wait had no end. The primary now feeds one once its search has failed.
  That alone did nothing: the search took as long as a turn (S16), so the two members passed the shard back and forth. A successor now counts from the last progress with three.
- **A full follower was refused,** so the deletes that would free it waited too. It now joins as a last resort. An exhausted one does not, since it would be dropped again at once.

## Price

Writes stop while only two hosts of four or more work, which can pass [the 10 s](bugs/two-hosts-take-no-writes.md). That includes a cluster of two regions with two hosts each that has lost one region and been allowed to go on.
Reads went on through a simulated wait of 60 s, under each of 100 seeds. If the only third host is empty, writes wait for its snapshot. If it is full, only deletes are taken.
While a third host answers but is of no use, the two members take turns every few seconds, since each might do better. A healthy shard pays nothing.
