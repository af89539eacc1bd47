# A restored store gave out an epoch again, if its winner had never heard of it

Status: fixed from feature level 4. Two more forms were found later: [a win between two layouts](unheard-win-between-two-layouts.md), and [an heir that goes back](heir-of-an-unheard-win-goes-back.md).

**Found by** a new random test of the simulator, `TestPassingProposersOverInMoves`, under seed 57. Reading its trace led to the second form. Neither has been shown on real processes.

**How it showed.** A swap lands just as its proposer is cut off. Another node that it lists reads the config from the store, takes over with half of its witnesses, and confirms writes. That side is then cut off, and the store is restored to before the swap. The old members went on, and dropped those writes.

| The node that went on | Why the old members did not wait |
|---|---|
| A secondary, with nodes that the swap had made witnesses | They counted only the old witnesses. |
| A joiner | They had all vouched, so they asked nobody. |

**Cause.** S10 took a proposer that knows of no later config as proof that its swap had no effect.

**Fix.** Unless every member and joiner is heard, those who answer must also overlap any half of the witnesses of each proposed config. And a node that may have seated a joiner names no run in its vouch until the store has a later config, so that the others ask it for its intent.

| Other option | Why not |
|---|---|
| A config takes effect only through its proposer | A proposer that dies just then would stop the shard. |
| Always hear the joiners that intents name | Every failover after any restart of the store would take another round trip. |
| Name no run after any swap of unknown outcome | Members that were only killed would doubt each other's disks after most outages of the store. |

**Cost.** Just after a restart of the store, a shard with a silent member also waits while half of its next witnesses are silent, and [so does one with a silent joiner](unsettled-swap-waits-for-dead-followers.md). The last release's intents and vouches say too little for either rule, so both wait for level 4.

**Tests.** `TestS10AnUnheardWinMayHaveBroughtNewWitnesses` and `TestS10AnUnheardWinMayHaveSeatedAJoiner` failed under five seeds of five without the fix.
