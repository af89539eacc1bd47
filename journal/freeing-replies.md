# Dropping a reply once its sender has it

**The problem.** Every reply that is no integer was kept by each member for three minutes, to answer a repeat. Fifty Redis clients that each did `ZADD` and `ZPOPMIN` with a member of 1 KB
began at 7,100 pairs a second. In the third ten seconds they made 670, most of them with an error, because the replies had filled the memory for request ids. Lists, streams and scripts would all have ended there.

**The rule.** A sender that counts its ids says with each write how far its earlier writes to that shard have ended. The entry holds that as one varint, mostly one byte.
The members drop those outcomes from their index, and every copy leaves them out when it flushes. The ids stay, so a late duplicate gets its position and `OutcomeDropped`, which nobody waits for.

The same load then ran for ten minutes, on three nodes with the default memory that shared three processors with it, and with their folders in memory.

| Measure | Result |
|---|---|
| Pairs a second, in each half minute | 5,400 to 7,700. The first had 7,050 and the last 7,460. The machine was busy with other work. |
| Wrong replies and errors, also of a client that popped 5 KB beside them | None |
| Memory for request ids and replies | 7 to 8 MiB from the third minute on. Writes slow down at 96. |
| Each node's resident memory | 380 to 477 MiB, with no trend |

An earlier run on the shared disk fell to 125 a second for two minutes, while the machine's load was over 300 and the control store timed out too. Its ids never took more than 6 MiB.

## Options

| Option | Verdict |
|---|---|
| One number for all of a sender's shards | It would also free the last reply on each shard. But one shard in a failover would hold back the replies of all the others for seconds. Not built. |
| **One number for each shard** | Chosen. The last reply of a sender on each shard stays for three minutes. |
| A list of the sender's open writes | It gives the exact number. Two counters for two generations need no memory for a write, and report it at most one generation late, so they were built. |
| Keep no reply in memory, and read it from the disk for a repeat | It needs nothing from senders. But at 7 MB a second every copy would hold 1.3 GB of replies, and of deleted data. Not built. |
| Hold replies beside the state's chunks, so that they can go singly | The first plan. Leaving them out when a chunk is flushed or read takes one small map, and they only make a flush come sooner. |
| Drop the ids too, and refuse whatever is below the number | It would end the limit on ids as well. But the number would become stored state that every snapshot must carry, and a mistake would apply a write twice. Not built. |

An outcome of up to 8 bytes stays with its id, since keeping it apart would cost an allocation for each plain write. An id that a caller chose keeps its outcome, because that caller may ask again from another process.

The number rides behind the id, in the same string of bytes, both in a request and in an entry. Release `6e8a7280` passes over it in either place. So an old gateway between a new client and a new primary only loses the gain.

**What is left.** By their size, ids alone still slow a node down from about 40,000 to 80,000 entries a second that last for minutes. Redis clients seldom get there, since their plain writes share entries.
