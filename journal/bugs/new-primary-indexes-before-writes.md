# A new primary takes no write until it has indexed its request ids

Status: open.

**Found by** a power loss on 24 machines, where writes stopped for 11.3 s.

A restarted member must know the last three minutes of request ids before it takes a write, or a repeat could apply twice. Reading them takes about 0.4 s of one processor for each million writes. With many writes and little spare processor time, that passes the 10 s of P5. Reads go on.

[The journal of the index](../index-after-a-restart.md) has what was done, and the designs that were not built.

`TestP5OutlastsTheIndexOfManyRequestIDs` is expected to fail. It requires that writes resume within a further minute.
