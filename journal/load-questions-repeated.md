# Unexplained stops, tried again

Runs on many machines left some stops and shed writes with no known cause, and their records are gone. These are attempts to repeat them with the logs kept. They had six processors of one busy host, so they cannot rule out a cause that needs separate machines.

The first three rows used `cascade verify --nodes 18 --wan deploy/regions.json --secure --shards 86 --crowd 500 --duration 60s --seed 1`. Every check of safety held.

| Seen before | Tried | Result |
|---|---|---|
| [One recording client had no write for 31 s](rig-runs.md) after a power loss, while every shard served | `kill-all`, 8 times | The longest judged gap was 4.7 s. |
| [11.7 s when two members lost their disks](checks-of-earlier-builds.md) | `lone-survivor`, 7 times | 5.0 s |
| [9.0 s for one client after a region was cut off](final-check.md) | `isolate`, 10 times, which cuts off a node and not a region | 5.2 s |
| Members changed with no fault, and `cascade bench --slice` once had a write p99 of 3.5 s | That slice twice, with a tenth of its reads and keys, on a shared disk | No member changed. The p99 was 55 and 586 ms. |

**One client without a write.** The same three scenarios at first had gaps of 11, 54 and 82 s, each for a single client while all shards served. That was [the recorder's fault](bugs/verify-fails-far-regions.md): the client's timeout was shorter than its way to the primary.
The 31 s look the same, and a recovery can move the primary away from such a client. But that run's timeouts were at least twice the longest round trip, so this is a guess.

**The slice's p99.** In the slower run's last two seconds, the servers got 3.7 and 3.3 processors in place of 4.2, and the generator 0.5 in place of 1.1. Reads were as late as writes, and no node logged a warning. So other work on the host had most likely taken the time.
