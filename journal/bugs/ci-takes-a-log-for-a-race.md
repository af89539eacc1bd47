# CI took its own log for a report of a data race

Status: fixed.

**Found by** a run of `.ci/run` whose part `race_nodes` failed, on a commit that had passed twice. Only the end of the output was kept, so the reason was lost.

**Cause.** The part fails if its scratch folder holds a file `race.*`. All parts shared that folder, and without `--logs` their logs went there too. One of those is `race.log`.
So every whole run without `--logs` failed, and the runs that had passed all had that flag.

**The wrong guess** was a rare race. About a hundred runs of `cascade verify` with the race detector found none, most of them on starved processors.
Some used a standard library, put in with `go build -overlay`, in which system calls order nothing for the detector, or in which locks also sleep at random. Those found none either.
The failed run had taken the same 41 s and the same processor time as those that passed, which should have pointed at the script sooner.

**Fix.** Each part has a scratch folder of its own. A run now ends with the lines that say why each part failed.

**Cost.** None.

**Test.** A whole run without `--logs`. With a `race.log` planted in its folder, the old part failed after a verdict of PASS.
