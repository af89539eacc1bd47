# A role is a turn

A primary handed over for a list of causes: a stop, a slow disk, a hung log, deafness. Testers found five causes that the list lacked. In each, a node answered every ping and could not do one thing.
Rule S16 asks only whether the shard makes progress.

| Option | Verdict |
|---|---|
| Add the five causes to the list | The next would be missing too. |
| A secondary takes over when it sees no progress | It cannot tell a primary that waits for a busy member, or for a snapshot, from one that is stuck. The secondary that is itself the fault would act too. |
| The primary sends an ordinary handover after 3.5 s | Tried by the design review. It ends the hangs, but any cut or outage of the store that lasts 3 s then ends in a takeover. |
| The primary offers, and a secondary accepts once it has been able to commit for a second | Chosen. When a fault that stopped everyone ends, the primary has that second to go on by itself. |

The offer is a new message. A secondary of an earlier release gets an ordinary handover a second later instead.

The turn grows by the grace that a busy member gets, so members that wait for each other are not replaced for it. It also doubles with each term that commits nothing,
in case a term only needs longer.

I first counted any unsettled swap as a lack of progress. A primary without the store then gave its shard to a far member that had just come back, although writes flowed.
A swap now counts only while a member is at fault.

Three stories held a primary without the store in place for over four seconds, to show that some other member did not depose it. Its healthy secondary now rightly does, so they cut that one from the store too.

A restarted member waited in the same way for a survivor, or for a higher log, that only answered. It now waits 4.5 s. Recovery already allows for a silent member, but here the
longer log is known to exist. So it is passed over only if two verified disks lack its tail, which shows that the tail was never confirmed.
