# A far reader's `MGET` of busy keys in several shards is refused

Status: open.

**How it showed.** In three regions with no fault, two clients near the primary each raised one key without a pause. A plain `MGET` of both keys on a far node got `OVERLOADED` after 3.6 s.
So did one through a far gateway after `READWRITE`. The gateway's usual quick `MGET` was answered.

**Cause.** The read must show one moment, and can name one only if all its shards but one rest for a round trip. Only its own node's writers wait for it.

**Why it is open.** The primaries would have to hold the keys' writes for a reader, or keep old versions. [Reading several shards at one moment](../one-moment.md) has the options.

**What avoids it.** A common `{tag}`, or `CS.MGET` with `MAXAGE 0`.

`TestAReadOfKeysThatOtherNodesKeepWritingIsAnswered` shows it, and is expected to fail.
