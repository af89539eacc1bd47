# The final check of releases

Do the data, clusters and programs of earlier releases survive this one? These checks ran on real processes and three cores, at `f475a4a4` unless another build is named.
None found a lost write or a wrong answer. The faults that they found were in the changelog, and in one message.

## Old folders and backups

The binaries of `99a3844`, `7647529`, `3b92399` and `f475a4a4` each filled two clusters of four nodes. One got SIGTERM and the other SIGKILL, while counters were being written.
Each had about 1,500 keys and 20 MB: binary keys, values up to 1 MiB, expiries, counters, deletes and deleted tags. Those of `f475a4a4` had collections too. One more run of `99a3844` had 204 MB.

The new build started on the same folders, with no `recover`. Every node's values and versions, the export, `SCAN` and `DBSIZE` matched the writer's own record.
An old request id, token and feed position still worked. All matched again after new collections, the refill of a node and a kill of every process.
Each old backup and export went whole into a cluster with another number of shards. All eight cases passed again at `7d9e1c43`.

These passed too:

- Under `level hold`, folders went from `3b92399` to the new build, back, and forward again. Each release wrote and refilled a node.
- The new build resumed a restore in which `3b92399` had been killed after 42,482 of 120,000 rows.
- A cluster rolled from `99a3844` through `3b92399` to the new build.
- Four nodes with their own host names under one kernel went on taking writes, and `status` warned.

## Rolling upgrades from 3b92399

Twelve writers used that release's Go client, and checked counters, tokens, linearizable reads, scans and change feeds. Four Redis connections sent `CS.INCRBY` with an `ID`, and `GET`.
They reconnected and repeated when their node stopped, as the manual says. Any error counted as a failure. The processes restarted in random order.

| Cluster | Runs | Go calls | Redis commands | Failed or wrong | Slowest Go call |
|---|---|---|---|---|---|
| Six nodes, with a hold and a step back; the third run at `7d9e1c43` | 3 | 202,886 | 47,780 | 0 | 154 ms |
| The same, with regions 70 to 200 ms apart | 1 | 4,692 | 1,500 | 0 | 851 ms |
| Twelve nodes with those distances, and no hold | 1 | 3,878 | 938 | 0 | 841 ms |
| Three nodes, and no hold | 1 | 44,590 | 10,994 | 0 | 253 ms |
| Six nodes and a separate etcd, at `6590c421` | 1 | 33,017 | | 0 | 110 ms |
| Six nodes with TLS and the old credentials, at `6590c421` | 2 | 80,430 | | 0 | 232 ms |

The level rose within a second of its release. An old node, control member and command were then refused in the manual's words. That was not tried with the separate etcd.
In one more try with TLS, the cluster of `3b92399` never became ready, so nothing was upgraded. Its logs were not kept. Other tests were using that range of ports, which may have been the cause.

## Programs that follow the manual of 3b92399

None of its 53 commands has lost a flag, and the Go package has lost no declaration. A healthy cluster's metrics, `status --json` and `locate --json` have all their old names.
Its Python and Node examples run, and its inbox service works with either client. `cascade dev --secure` opens its folder.

Its tests of the Go client, the inbox and the stock Redis clients were run against the new binary. Three failed, each on a change that the changelog gave:
a deleted tag's feed, `CS.BATCH` from go-redis's cluster client, and `CS.TOKEN key` from that of ioredis.

| What the changelog got wrong | Now |
|---|---|
| The old `backup` and `export` fail with `malformed snapshot` on a collection. The old `backup` also leaves homes out, which only the page on homes said. | It is a step of the upgrade, and [homes refuse it](bugs/old-programs-leave-things-out.md). |
| An old client's `Watch` leaves collections out in silence, which only the page on the wire said. | It is a step for programs, and [that `Watch` now fails](bugs/old-programs-leave-things-out.md). |
| The shorter past of a quiet feed, and a line with no slots in `CLUSTER NODES`, stood among the features and fixes. | They are steps. |
| The way back by an export stops at the first collection. | The page on upgrades says which lines to take out. |
| The fix for [two clocks that disagree](bugs/tied-clocks-show-expired-keys.md) stood under `3b92399`, which lacks it. | It has moved. |
| It said that the rest of a flood is answered in time, against a [known issue](bugs/k37-overloaded-members.md). | The claim is gone. |

## Earlier reports

| Fault | In `3b92399` | In `f475a4a4` and `7d9e1c43` |
|---|---|---|
| [A bad `--advertise`](bugs/bad-advertise-is-accepted.md) | No write succeeds | Both forms work |
| [No line for `myself`](bugs/cluster-nodes-omits-myself.md) | One node of six | None |
| [phpredis and errors](bugs/phpredis-takes-errors-for-absent-keys.md) | `false` | An exception |
| [A lone far node](bugs/lone-far-node-stops-writes.md) | No write in 33 s | The next write succeeds |
| [A slow pipeline](bugs/slow-pipeline-withholds-replies.md) | 26 of 30 values lost | None |
| A stop in a pipeline of reads, in two forms | All eight counters too high | All exact |

The two scripts of that stop were written for newer versions of redis-py, which resend. With 4.3.4 they were made stricter, so that an `INCR` that ran and got no reply is a fault.

Two scripts ran only in a reduced form, once each:

- [The container's limit](bugs/container-limit-kills-nodes.md) had no cgroup. Its nodes got `--memory 384MiB`, the default under 512 MiB, and peaked at 259 to 277 MiB over 800 MB of writes.
- The crowd had 600 clients and 16 nodes on two cores, in place of 2,000 and 24 on three, and a third of the load. Those cores were 55 to 80% busy, where the full script has 70 to 85%.
  Writes stopped for 5.6 s after a kill of every process, 2.5 s after a kill of the members, and 3.0 s when all clients reconnected.

## The README

On a fresh clone of `31599076`, the demo, both programs, the dashboard, `status` and `locate` worked as written. So did the installed binary and a Go module outside the checkout.
`go test ./...` passed at `22739660`, in 11 minutes.

## Users' files

Samples were written again as editors and other programs save them, such as with other encodings and line ends. No variant crashed a command or was misread.

| File | Variants | Read as written | Refused, with the cause |
|---|---|---|---|
| Lines of strings for `import` | 43 | 31 | 12 |
| Lines of collections | 47 | 30 | 17 |
| A table of regions | 22 | 14 | 8 |
| Homes | 22 | 13 | 9 |
| A backup's key | 10 | 9 | 1 |

An RDB file that is compressed, cut short, empty or followed by commands is refused. So are expiries in microseconds, round trips in seconds, and a region in two spellings.
An RDB file without `--from` got [a message that did not help](bugs/import-takes-rdb-for-json.md), which is fixed.
