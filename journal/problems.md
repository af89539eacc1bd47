# One list of problems

**Problem.** With the control store dead, `cascade status` warned and the dashboard said Healthy. Both ran the same checks, but the
dashboard's pulse had its own copy of a few fields, and nobody had added the store, the disk or the clock to it. Several problems had no alert.

| Option | Outcome |
|---|---|
| Add the missing fields to the pulse | Not built. The next field would be forgotten in the same way. |
| The dashboard asks for whole statuses | Not built. A status lists every copy, which is too much from 3,000 nodes every few seconds. |
| **The pulse carries the status without its copies** | Kept. A new field reaches both by itself. |
| One metric with a label for each problem, and one rule | Not built. A dead node cannot report itself, and problems need different waits and severities. |
| **Each problem names its alert** | Kept. A node runs the same checks on its own status, and one gauge counts the problems that have no rule of their own. |

A test adds one fault after another to a real cluster. It compares `cascade status` with the page, and has `promtool` run the real rules on the
nodes' metrics. I expected it to pass at once, and it found two disagreements. Status dropped the dead control members once a majority
was gone, and dropped a short sync set once it took no writes. The alerts fired for both, and now status lists both.

## Lag on a leaf that nobody reads

A leaf [sleeps through its feed](hops.md), so an unread one applied entries up to a tick late, and the page showed that as lag. The kernel's time of
arrival would be exact, but every lane would pay for it. Marking such figures as upper bounds would leave them useless. So a node stays
awake for 30 s after each pulse. The sleep gains only about 0.1 ms of median lag, and no cores beyond the noise.

Twelve nodes took 30 writes a second and no reads, on a busy machine. Three looks of `cascade top --json` gave a lag p99 of 33, 0.8 and 0.8 ms
before, and 0.6, 0.5 and 0.7 ms after. The cores were 0.33 to 0.37 before, and 0.35 to 0.39 after.
