# A member recovers before its state is checked

A start checks at most 32 MiB of the state's blocks, and the rest in the background. So a restarted member can take over as verified, and empty itself a little later.
That was suspected of losing writes. It does not, and the order stays as it is.

- "Verified" says that the log reaches every entry that the member acknowledged. The log is checked whole at each start, and damage in the state does not shorten it.
- The takeover keeps the other members in the config, under their old boots. Until a later swap, an intact one can still recover the shard.
- That later swap drops them only for joiners that have synced everything committed. A joiner gets it from the log, or from a snapshot whose every block is checked as it is read.

So at each step some member other than the damaged one holds every commit, if any did before. Checking first would be worse: the start would grow with the data, and a lone survivor
would empty itself before it had handed on the end of its log.

`TestS9AMemberThatFindsDamageAfterItsTakeoverLosesNothing` empties the member at eight moments of its recovery.
