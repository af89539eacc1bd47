# A test fails on time only on a fair machine

**The problem.** Tests of real processes failed now and then with no fault in the product, and a different one each time, so mending them one by one could not end it.
In one hour, two tests of `resp` were refused with "its disk hangs", and a random scenario had no write for 17 s. That scenario's logs show the machine: all nine nodes took 2.9 to 3.7 s to open an empty state,
which took 29 ms a minute later, and the control store lost its quorum before any fault had begun.

| Option | Verdict |
|---|---|
| Raise the limits | The limits are the promises. |
| Repeat a test that fails | A fault that shows in one run of three would then pass 26 times in 27. |
| Repeat a failed test if the machine stalled | Better, but a stalled pass would count and a stalled failure would not, which still favours a slow product. |
| **A probe voids a run, passed or not** | Chosen. Which runs count does not depend on their results. |
| Fail every third void run | Right where CI gives a test its processors. `go test ./...` on a busy laptop would then fail with no check broken, so there the third run counts as any run did before. |
| Run everything in virtual time | Best where it works. It has no kernel, no processes and no stock clients. |

## The probe

It sleeps for 10 ms at a time, and overwrites and syncs 4 KB every 100 ms. It is a process of its own, since a goroutine would wait behind those of a flood. The kernel runs a process that mostly sleeps promptly, even on full processors.
The kernel's own figures of pressure were not used. They count a test's own load, and on a shared machine they stood at 70% while every test passed.

The limit is 500 ms, which is how long the members wait for a silent primary. These are the worst values of single runs, on a virtual machine of 32 processors whose load was 70 to 130.

| Beside the probe | Woke late by | Slowest fsync |
|---|---|---|
| Ten minutes of other tests | 29 ms | 63 ms |
| The three floods of `strain`, on four processors | 29 ms | 37 ms |
| A crowd of 300 clients and 24 nodes, on four processors | 51 ms | 20 ms |
| Four scenarios, the upgrade and the restart in waves | 21 ms | 91 ms |
| 32 busy loops on its two processors | 26 ms | 52 ms |
| A test, its cluster and the probe, all frozen for 6 s | 5,998 ms | 4 ms |

So no test voided itself. In the frozen run 334 requests were refused, the run was void, and the second passed.

**The price.** The row of busy loops also shows what the probe misses: processors that are shared evenly starve a cluster, and not the probe. CI gives each part its own for that reason.
A fault of the product that costs only time, and needs a real stall to show, now hides in a void run. Stalls that a test causes on purpose do not touch the probe, and still show it.
The probe shares the cluster's disk, so a node that stalls that disk voids its own run. That fails the test only if it happens three times in a row.
On a machine that stalls all the time, these tests take three times as long.

## What counts as time

The checker marks a violation as late where it is found, since a rule is too coarse. "Enough succeeded" also covers an unfinished sweep, which leaves durability unchecked, and the assertions range from a bound of seconds to a lost write.
A claim is therefore timed only if it says so. The bound of a minute for healing is not, because a cluster that stays broken after a stall has a bug.

## What is not under the rule

- Waits that only end a hang, of 10 s to 3 minutes, and the start of a cluster.
- Tests that assume without saying so that no request is refused, which is most of those in `resp`, `node`, `gateway`, `backup`, `cmd/cascade`, `peers` and the client. Stock clients are excused only for "its disk hangs".
- Tests on loopback in real time, in `route`, `link`, `resp` and `bench`. They belong in virtual time.
- The scenarios' other claims, such as those about gateways, `cascade verify` in the part `race_nodes`, and the failures of the old release's applications in the upgrade.
- In `strain`, the tests of open bugs, the recovery that a burst's report demands, and the counts of snapshots.
- The bound on reclaiming space in `storage/state`.

## The processor of the disk

On that machine, every interrupt of the disk goes to processor 31. While a crowd filled processors 30 and 31, each fsync on the machine took 0.5 to 2.4 s.
`.ci/run` now leaves out a processor that has taken nine tenths of a disk's interrupts, if it has 16 or more. A disk with a queue for each processor loses none.
Taking it only from the part that gets it would have halved the clusters that a share of the scenarios runs at once. Instead `race` has 11 processors in place of 12, and `unit` 10. With 11 for both, nine stood idle for five minutes while the scenarios waited for ten.

## Virtual time for `resp` and `route`

`clock.Now` stood still in a bubble of `testing/synctest`. It now follows that time, which it knows by lying before the start of the process. A router takes a connector, and both packages have one example.
Both passed at once, and repeating them found two traps.

- A channel or timer that is made in a bubble ends the process if it is used outside. `Router.Do` kept its channels in a pool of the package, and now keeps them in the router. The pool of a gateway's fetches is still the package's, so a test in virtual time must have no `Fetcher`.
- With the race detector, the router's example crashed inside that detector once in about 400 runs. Go 1.26 gives all of a bubble's timers one context of the detector, although several threads may fire them at once. That is the likely cause, and was not proved. The examples are left out of builds with the detector.
