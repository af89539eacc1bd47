# A copy that writes waited for was sent about three times

Status: fixed.

**Found by** the tester of the protocol.

**How it showed.** The only far node lost its disk, and started behind a link of 100 Mbit/s. One copy of 192 MiB takes 16 s there. Writes were back after 42 to 57 s.

**Cause.** The log still reached back to the start, so the primary sent it as appends. Four things multiplied that.

- The joiner fetched the same backlog from the tree.
- The backlog filled the live lane, so that rounds came too late. The primary took the joiner for silent, dropped it, and began again.
- Between regions, the live lane sends every frame twice.
- The wait outlasted the primary's turn, and each successor began a feed of its own.

**Fix.** The primary sends a backlog on the bulk lane, and keeps at most 1 MiB of it waiting. The joiner leaves the tree while such appends arrive. Its advance in any shard prolongs the turn.

| With | Writes were back after | Sent |
|---|---|---|
| No change | 42 s | 499 MiB |
| The joiner leaves the tree, and its advance counts | 39 s | 456 MiB |
| The limit of 1 MiB too | 35 s | 411 MiB |
| The bulk lane too | 17 s | 205 MiB |

Each row is one run. The first guess, that the tree and the turns were the whole cause, was wrong. The simulator passed from the third row on, since its lanes send nothing twice.

Under two seeds of a hundred, the tree had already brought the joiner eleven entries, which the primary sent again. Those seconds showed no advance, so its turn ended. It now goes on from what the joiner has synced.

**Cost.** A backlog has no second copy to cover a lost packet. A joiner that the primary gives up waits 2.5 s before it returns to the tree.

**Test.** `TestABacklogThatWritesWaitForIsSentOnce` and `TestABacklogDoesNotTakeTheLiveLane` in `internal/lab/sim`.
