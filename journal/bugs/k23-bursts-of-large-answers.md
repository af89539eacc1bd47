# A burst of large answers took many times a node's memory

Status: fixed.

The manual admitted that bursts of large values pass `--memory`. A trial of the bounds on waiting reads showed how far: 500 connections that each asked for 4 MB
took a node of 256 MiB to 2,676 MiB, or 3,610 when one write woke them all, and it lost its shards. With `MGET` it reached 645 MiB.

An answer is counted once it has been made. Its request is tiny, so it took no turn, and whenever the collector held up one reader, the next began.

A read now starts with a sparing arena, which gives up before it copies more than 64 KiB. It then starts again in one of a few places (`node/bulk.go`).
The same crowds take the node to 189, 182 and 147 MiB. Waiting for a place inside the read was no option, since the read holds its shard's lock.

Many answers of 60 KB to one small frame did the same: 1,788 MiB for 1,500 connections. Taking a turn once they had gathered still left 551, since all waited in line with
their buffers. A connection now sends what it has before it waits, and the node reaches 185 to 199 MiB.

A large read does its first 64 KiB twice, and with the default only six run at once, even while they wait for the device.

Tests: `TestNoCrowdOfConnectionsTakesMemoryUncounted` and `TestASmallFrameGathersLittleBeforeItsTurn` in `internal/server/node`, and `TestASparingArenaRefusesALargeAnswerWithoutCopyingIt`.
