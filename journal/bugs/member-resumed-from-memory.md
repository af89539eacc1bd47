# A member that was resumed from its memory dropped a write that two intact disks held

Status: fixed wherever a hypervisor or a clock shows the resume. The rest is [beyond the fault model](resumed-with-no-sign.md).

**Found by** the review of the manual, which admitted it. The tester of known bugs then showed it on real processes, by putting back a member's folder and its note, with its monotonic clocks where they had stood.

**How it showed.** Both other members were down. The resumed one took over alone in about 2 s, and `GET` gave the old value, also after the others had returned.

**Cause.** A running member, and one whose note had outlived its process, were both taken to hold all that they had acknowledged. A snapshot of the whole machine takes the process and the note back with the disk, and nothing looked for one.

**Fix.** Rule S19. A member whose machine shows an absence does not lead until it has a newer proof, or has compared its log with the others'. The note keeps the same signs for the next process. An orderly stop and a rebuild of the control store trusted such a member too, and no longer do. [The journal of whole disks](../whole-disks.md#a-member-that-is-resumed-from-its-memory) has the options.

**Cost.** After a forward step of a primary's wall clock by 2 s, its writes wait one round trip. A member that shows such a sign, and loses both others before its next proof, waits for them or for `cascade recover`. So do two that show one together and lose the third, even if [their wall clocks were only set](clock-step-and-one-death-strand-a-shard.md). `cascade status` says so. The note has a new format, so the first start after an upgrade or a downgrade has no proof from a note, and needs an orderly stop or every member.

**Not tried.** No real hypervisor was at hand. The counter is tested against a file with the device's layout. The simulator's resume keeps the boot, the disk and the clock, and builds the rest of the memory anew.

**Tests.** The `TestS19` stories, `TestResuming` and `TestANoteProvesNothingOnAMachineThatWasAway`. With the rule switched off, `TestResuming` failed on 35 seeds before it stopped counting. `TestAMemberThatIsResumedWithNoSignLosesUnwitnessedWrites` shows what is left.
