# Repeated pauses of several machines shorten a key's life

Status: open.

**Found by** one new seed of the simulator's main mixture. It has not been tried on real processes.

**How it shows.** Three nodes are in three regions, on bad links. Each is paused with its clock stopped, six times in all within five seconds, and some of the pauses overlap. A write's life is then counted from 904 ms before the write was made.

**Cause.** It has not been traced, and no fix has been tried. It may be a form of [machines that are paused together](two-machines-paused-together.md), although one of the three ran during the long pauses.

**Test.** `TestRepeatedPausesOfSeveralMachinesShortenNoLife` plays that seed, and is expected to fail.
