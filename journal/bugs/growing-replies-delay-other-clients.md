# When a crowd's replies suddenly grow, a gateway's other clients wait

Status: open.

It was left over from [the fix of the gateway's memory](growing-replies-pass-a-gateways-memory.md). 2,000 clients that have read short values each ask for 64 of 1 MB, and another client then waits about 3 s. On three cores of a busy machine it waited 17 s.

A connection asks for as many rows as would fit if they were like its last. The first answers that are too large still cross the link that all of a gateway's clients share, and the other client's answer waits behind them.

No fix has been tried. A limit in the request would let the node refuse such an answer, but needs a new form of request that the router can still merge.

`TestRepliesThatGrowDelayNoOtherClient` shows it.
