# Checks side by side

`.ci/run` took 16 minutes on 32 processors with one step at a time, and each fix adds tests.

| Option | Verdict |
|---|---|
| Shorten or drop fault tests | It weakens the checks. |
| Start everything at once | A starved cluster is a fault that no test asked for, and tests with time limits then fail. |
| Run `strain` beside the scenarios | Their fsyncs would share a disk with its floods. |
| Four fixed lanes on disjoint processors, and then the scenarios alone | 855 s. The processors of a lane that had ended stood idle until the slowest did, and every new test upset the balance. A lane stopped at its first failure, so a run showed one fault at a time. |
| **A queue of parts, each of which starts when enough processors are free** | Chosen. Each part keeps the processors that it had in its lane. The scenarios are three shares, which start as soon as `strain` has ended and there is room. |

The stories run in the kernel's idle class, on all processors but those of `strain`, and give way at once to anything that wakes. Most reserved processors only wait for timers.
Under 100 seeds they were guessed to take an hour of processor time. In the first whole run they all passed, but took over two hours and ended after 26 minutes, when all other parts had ended after 898 s.
So CI plays 25 seeds, where it used to play three, and the 100 are a command of their own.

The queue is not yet quicker than the lanes were, though it runs more tests. In that run `race` took 596 s and `strain` 537 s, and the scenarios 244 to 294 s after them.
The script prints each part's wall time and processor time, so that the shares can be corrected. The parts still share one disk.

The parts now leave out [the processor that takes the disk's interrupts](fair-runs.md#the-processor-of-the-disk).
