# A far reader's `MGET` of busy keys in several shards is refused

Status: open where the shards have different primaries. Fixed where they have one, as all shards of a group usually do.

**How it showed.** In three regions with no fault, two clients near the primary each raised one key without a pause. A plain `MGET` of both keys on a far node got `OVERLOADED` after 3.6 s.
So did one through a far gateway after `READWRITE`. The gateway's usual quick `MGET` was answered.

**Cause.** The read must show one moment, and can name one only if all its shards but one rest for a round trip. Only its own node's writers wait for it.

**Why it is open.** Any fix must make writes wait for a far reader or a far primary, and old versions do not help. [Reading several shards at one moment](../one-moment.md#why-writes-would-have-to-wait) has the proof, and a trial in which one reader took 70% of the keys' writes away.

A wrong guess was that a far node could pass the read to one beside the primary. With two such writers in three regions, all 24 reads on the eight other nodes were refused, the six in the primary's own region too.
A round waits for the far secondary wherever it starts, so it is never shorter than a commit.

**The part that is fixed.** Where the shards share a primary, that node [names their positions at one instant](../one-moment.md#a-cut-by-the-primary), and the reader rebuilds the rows at those from the log.
`TestAFarReaderOfBusyKeysIsAnswered` had all of its ten reads refused without that.

**What avoids it.** A common `{tag}`, or `CS.MGET` with `MAXAGE 0`.

`TestAReadOfKeysThatOtherNodesKeepWritingIsAnswered` shows it, and is expected to fail.
