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

This stays [beyond the fault model](bugs/two-disks-go-back.md). I looked for a rule that needs no device.

| Sign | Why it fails |
|---|---|
| The node's own clocks leap | A hypervisor may resume them where they stood. If it advances them, the leap is that of any pause. |
| A peer's clock is ahead (F5) | It is the same after a pause. Peers that have restarted, or were resumed too, show nothing. |
| Any pause ends the proof | A member that lost both others after a pause of 0.1 s would wait for an operator, which busy machines would meet. The row above would still leave the loss open. |

It needs a value that the hypervisor changes at each resume and that a program can read, such as the generation counter of VMClock. The node would compare it before each acknowledgement and each proposal, and keep it in the note.
A change would count as a restart with no proof. A machine without that device could not be covered.
