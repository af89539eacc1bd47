# Trying to break the quick restart, the early recruit and the limit on intake

Each change was read for the case that it forgot, and then run under faults on one busy machine. No run lost a confirmed write or gave a wrong answer.

## The control store

Sixteen counters checked every `INCR`, and writers to the store checked that no version fell and no revision came twice. Stores of one, three and five members were killed with SIGKILL, for about 2,500 starts of a member. The rounds had staggered starts, lost notes, kills during a start, frozen members, a member that stayed away, an emptied, copied or rolled-back one, and an upgrade from 6e8a7280 in random order. Every round recovered by itself. A kill keeps the page cache, so none of this tests `fsync`.

**A member could panic at its start**, and then advised emptying a sound folder. That took a log with no snapshot, so under 1,000 entries: 1 of 709 such starts panicked, and none of 839 in runs whose logs aged quickly. etcd drops the first entry just before it tells Raft that the replay is applied, and the early election could fall in between.

| Option | Verdict |
|---|---|
| Wait for etcd's applied index | It rises before that moment. |
| Stand early only with a snapshot | A quiet cluster would long go without the quick election. |
| Raft's status through `expvar` | It shows only the last member that a process has started. |
| **Raft's status through etcd's unexported field** | Chosen. If the field moves, the timers elect as before, and two tests fail. |

Afterwards none of 870 such starts panicked, which alone proves little. The test slows the replay. It cannot hit the moment of the panic, but fails without the fix, since Raft also ignores a member that stands earlier still.

## The limit on intake

| Case | Result |
|---|---|
| One hiccup at the usual load | The limit stayed for good. A load that tripled half a minute later was shed by over half. Fixed. |
| A secondary or the primary stops for 0.4 s every 5 s | Pipelined writes fell from over 23,000 a second to 1,000. Fixed. |
| Afterwards, stops of 0.4 to 2.5 s of members or followers, on 3, 4 and 6 nodes; values of 100 KB | No limit, or one that ended within seconds. |
| A region's link becomes 800 ms longer | [The limit stays while that lasts.](bugs/far-followers-hold-the-limit.md) Open. |

[The journal of the limit](followers-limit-the-intake.md) has the fixes.

## The rest

- **The early recruit.** 84 stories combined a stall just short of the patience with a store that was down, slow or restarted, a loss of the members' power, and a primary that died or left. All passed, as did 1,305 new random seeds.
- **Many keys in a numbered database.** Random pipelines, collections, expired keys, tracking and watches matched Valkey. `EXISTS` and `TOUCH` are refused once the keys' values pass 4 MiB, though they return none.
- **Changes of token over TLS,** within pipelines and beside subscriptions, showed nothing to a narrower token. No pipeline that its client had given up overwrote a later write.

Not run: the memory of a stalled reader behind the larger receive windows, the limit beside older nodes, and a failover just after a flood.
