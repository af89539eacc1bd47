# Checks side by side

`.ci/run` took 16 minutes on 32 processors with one step at a time, and each fix adds tests.

| Option | Verdict |
|---|---|
| Shorten or drop fault tests | It weakens the checks. |
| Start everything at once | A starved cluster is a fault that no test asked for, and tests with time limits then fail. |
| Run `strain` beside the scenarios | Their fsyncs would share a disk with its floods. |
| **Lanes on disjoint processors, and then the scenarios alone** | Chosen. On a smaller machine the lanes run in turn. |

The script prints each step's time, so that the shares of processors can be corrected. The lanes still share one disk.
