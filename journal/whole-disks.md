# A recovery hears every member, or has a proof

## Problem

Two restarted members with verified disks could recover a shard without the third. If both volumes had been restored in place, they agreed with each other, and a confirmed write was gone
although the third disk was intact. That breaks the first promise, and it was reproduced on real processes. The [earlier fix](witnesses.md#one-disk-is-not-enough), which asked for two disks, had also made a lone killed member wait for an operator.

Both come from guessing whether a disk is whole. Counting disks is no evidence, since one mistake restores any number of them.

## Options

| Option | Verdict |
|---|---|
| A witness's fsync in every commit | It costs a round trip and an fsync on each write, and adds only one disk to those that must go back. |
| Wait longer for the third member | It narrows the loss, and closes nothing. |
| Hear every member, with no exception but an orderly stop | Safe. But killing all members while one stays away would need an operator, and so would a lone survivor. |
| The same, and a note in shared memory as a second proof | Chosen. |

The note holds the log's synced mark. It lives exactly as long as the kernel, so it tells a killed process from a restored volume, which nothing on the disk can.
No message changed: a member uses only its own proof, and one without proof waits, so the other goes ahead when that one's turn has passed (S16). A member of the previous release keeps no note, and so proves nothing.

## The note

A first patch mapped a page, and listed the last 64 boots in it. I changed these things:

- **A write in place of a mapping.** It takes 0.6 µs for each sync (`BenchmarkNoteSynced`, on a busy 2.8 GHz Xeon), beside an fsync of hundreds, and needs no unsafe code.
- **An unbroken chain in place of a list.** A mark is only an address. A restored volume that runs on another machine, or under the previous release, can be written past it and then come back.
  So the folder's last boot must be the note's last. A loop of failed starts no longer pushes the listed boot out after 64.
- **Only on a tmpfs.** On a disk, an unsynced note could survive a loss of power with an old mark, and would then vouch for a restored volume.
- **The mark is compared with the log as it was found,** since trimming appends records as soon as the log is open.
- **Each start removes the notes whose folders are gone.** An orderly stop keeps its note, which still counts when the control store has restarted.

## The operator's way

`cascade recover` used to let a lone member go on in its old generation. If that disk had gone back, new writes took the positions of lost ones, so an old `IFVERSION` or feed position could match another write.
That path and its record in the store are deleted, and `recover` always starts a generation. A renewal (S14) would spare the snapshots, but it tells every follower that nothing was lost, which nobody knows here.

A rebuild of the control store had the same hole: it went on from two restarted members with `--members-stopped` alone. It now needs the third, or an accepted loss. It does not use the notes.
After a restart of the store, a silent node may hold a generation that the store has forgotten, so `recover` then skips 16 of them, as it already skipped epochs.

## Price

- After all members have lost power, a shard waits for every one of them. One machine that does not come back now needs an operator, where two members went on by themselves.
  That also holds if the third answers with the highest log, or has not restarted, and cannot reach the control store.
- `recover` then reinstalls every other copy of the shard.
- A deployment must keep the note's folder across restarts. Without it, and outside Linux, a kill counts as a loss of power.
- A machine that is resumed from its memory brings back its note. It could already go on alone as a running member, and now also can after a kill.

## A member that is resumed from its memory

A first search for a rule gave up, because each sign can be missing and "any pause ends the proof" would have stranded busy machines. That mistook "closes not every case" for "closes none". Rule S19 now heeds every sign that an ordinary fault does not give.

| Sign | Verdict |
|---|---|
| The hypervisor's generation counter (VMClock) | Used. It is exact, and costs one load from a mapped page in each step. Not every machine has it. |
| The wall clock gains 2 s on the time that the kernel was awake | Used. It shows a suspend, and a resume whose clock was put right. The note keeps it for the next process. |
| A peer's clock gains 2 s (F5) | Used. A peer that has restarted shows nothing. |
| Both clocks leap together | Not used. A paused process sees the same, so pausing both secondaries and losing the primary would need an operator, which P5 rules out. |

| What a member does then | Verdict |
|---|---|
| It draws a new boot at once | Simplest, but each step of a wall clock would change every sync set of that node, and a step on all machines would make every shard recover. |
| It only holds back its swaps | Not enough. A resumed primary would log new entries over confirmed ones, and prove an old position fresh. |
| It holds back swaps, entries and proofs until it has a proof or has compared logs | Chosen. A healthy shard's writes wait one round trip to the nearest member. |

The chosen rule alone could wait for good: the absent member leaves the shard to a restarted one with a higher log, whose recovery does not count a member that has not restarted. So the absent one then draws a new boot after all.
