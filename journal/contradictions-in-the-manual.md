# Where the manual contradicted itself

A reader who listed every promise of `c8817e44` found 30 places in which two pages, or a page and the help, disagreed. The rule for each was to make the product keep the stronger statement, and to change the text only where that cannot be done.

## The product changed

| The stronger statement | What it took |
|---|---|
| A bad line stops an import with none after it stored. | [Types are read before each round](bugs/import-stores-lines-after-a-wrong-type.md). |
| A restore writes nothing if the backup is damaged. | [`--begin` checks the files](bugs/restore-by-groups-locks-before-it-checks.md). |
| Virtual machines on one host take the same `--host`. | `cascade up` named its nodes by that flag, so their ids clashed. It now has `--name`. |
| No secret goes in an argument. | A Sentinel's password can come from the environment. |
| With credentials, every port uses TLS. | The archiver's port does now. A gateway with a client's folder listens only on loopback. |
| An operator removes dead hosts when two of four are left. | That works down to three, and [the command now says so](bugs/remove-waits-without-a-reason.md). |
| Redis reads are linearizable unless they ask. | So they are on a gateway beyond loopback. The manual also promises near reads of a loopback gateway, which is one session, so the text names that exception. |

## The stronger statement cannot hold

| Statement | Why not |
|---|---|
| Only snapshots can lose a write, and `recover` loses nothing without `--accept-loss`. | An operator's [false word](bugs/false-word-of-no-other-nodes.md) looks like a true one. |
| There are never two primaries, under any faults. | [A store that goes back with no sign](bugs/store-goes-back-unnoticed.md) looks like one that did not. |
| Three machines have every write. | [Three hosts cannot keep that and the 10 s](bugs/three-hosts-confirm-on-two-disks.md). |
| A client's reads never go backwards. | [Nothing ties a stock pool's connections together](bugs/k19-pools-and-resends.md). `NoSession` is a caller's own choice. |
| No read is staler than the bound. | [Machines whose clocks all stop](bugs/two-machines-paused-together.md) cannot measure the stop. |
| `verify` checks every promise. | No client can see how many disks hold a write. |
| A killed or stopped member always goes on alone. | Without its proof it looks like a restored disk. |
| No fault of a node closes a gateway's connection. | A closed connection is the only sign of missed messages that stock subscribers act on. |
| An archive holds any moment. | Nodes would have to keep their logs for an absent archiver, until their disks filled. |
| A home never changes. | A restored cluster must give the backup's tags. It is empty then, so no key has the old ones. |
| A failed snapshot leaves the old copy whole. | A disk that cannot hold both would stay stale for good. |

## The rest

The 10 s of a failover, and the position that an accepted loss can reuse, are bugs with files of their own. The README lists the unexplained stops too.
In the other places one page was only out of date or less exact, about defaults, flags, old clients, bad sectors or the conditions of a refusal. It was corrected.
