# The slice beside the release and the baseline

Each pair of builds ran `cascade bench --slice --duration 15s` alternately on 32 virtual processors, with new seeds. No answer was wrong. Times are in milliseconds.

## On a quiet host

| Build | Write p50 | Write p99 | Read p99 | Lag p50 | Server cores | Held |
|---|---|---|---|---|---|---|
| `3b92399` | 4.5, 4.4, 4.3 | 15, 13, 13 | 2.0, 2.0, 1.8 | 0.38, 0.36, 0.34 | 8.7, 8.6, 8.1 | Never |
| The same, with a crowd | 6.7, 6.2, 6.4 | 14, 13, 17 | 4.4, 3.3, 3.8 | 0.34, 0.28, 0.29 | 11.9, 11.4, 11.6 | Never |

[The manual](../docs/performance.md#writes) has the runs of `f2ace36a` that alternated with these. Its median write takes half as long, for a third more cores.
**But its write p99 is worse than the release's,** at 17 to 21 ms. On another machine the same build gave 5.2 to 6.4 ms, beside 16, 5.2 and 5.1 for `f475a4a4`. So the tail depends on the machine. Its disk is my guess, and was not measured.

## On contended hosts

**The hosts were contended, so these runs rank the builds only roughly.** In the first set, the processors waited for their host for 0.9 to 4.9 s of each second between them, and in the second for 6.6 to 16.

| Build | Write p50 | Write p99 | Read p99 | Lag p99 | Server cores | Held |
|---|---|---|---|---|---|---|
| `3b92399` | 15.1, 4.7, 12.1 | 47, 15, 30 | 30, 2.0, 14 | 11, 1.9, 7.6 | 11.5, 9.3, 13.6 | Never |
| `3647f7e3` | 4.1, 7.2, 2.9 | 17, 21, 8.8 | 8.9, 11, 2.9 | 3.9, 5.9, 2.8 | 13.4, 11.3, 13.5 | Once |
| `8e3b7cc`, second set | 3,090; 4,391 | 5,644; 7,348 | 5,636; 7,340 | 26, 30 | 11.0, 11.3 | Never |
| `adbb6576`, second set | 38, 28, 13 | 354, 332, 37 | 340, 296, 26 | 18, 20, 11 | 10.0, 9.8, 10.2 | Never |

The baseline's third run did not end within 110 s.

The first set also ran with `--clients 2000`. The generator fell behind in all six runs, by 7.0, 4.8 and 3.3 s with `3b92399`, and by 5.9, 6.7 and 5.9 s with `3647f7e3`.
So those say nothing of the servers. On the quiet host the newer generator took 10.5 cores, against 11.2.
