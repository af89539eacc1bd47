# Checks side by side

`.ci/run` took 16 minutes on 32 processors with one step at a time, and each fix adds tests.

| Option | Verdict |
|---|---|
| Shorten or drop fault tests | It weakens the checks. |
| Start everything at once | A starved cluster is a fault that no test asked for, and tests with time limits then fail. |
| Run `strain` beside the scenarios | Their fsyncs would share a disk with its floods. |
| Four fixed lanes on disjoint processors, and then the scenarios alone | 855 s. The processors of a lane that had ended stood idle until the slowest did, and every new test upset the balance. A lane stopped at its first failure, so a run showed one fault at a time. |
| **A queue of parts, each of which starts when enough processors are free** | Chosen. Each part keeps the processors that it had in its lane. The scenarios are three shares, which start as soon as `strain` has ended and there is room. |

The stories under 100 seeds are about an hour of processor time. Processors of their own would add two minutes to the run, although most reserved ones
only wait for timers. So they run in the kernel's idle class, on all processors but those of `strain`, and give way at once to anything that wakes.

The gain in time is not measured yet: the scheduler was tried with stand-ins for the parts. The script prints each part's wall time and processor time, so that the shares can be corrected. The parts still share one disk.
