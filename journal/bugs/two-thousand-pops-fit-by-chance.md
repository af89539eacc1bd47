# Whether 2,000 `SPOP`s fitted in a script was chance

Status: fixed.

**Found by** the tester of the fixes to scripts and requests, for whom such a script ran on f1b2a065 and was `TOOLARGE` later.

**Cause.** The new charges for deleted rows were suspected, and had no part in it. Each command measures the set's density anew, at two points or more of 16 members each, and that was two thirds of a single draw's visits.
The number of points and tries depends on the members and the seed. With nine sets and six seeds, 1,450 to 2,250 pops fitted in both versions, and their counts, taken in steps of 50, were equal in 52 of the 54 cases.

**Fix.** Half of a point's members are now charged as passed rows. In the same cases at least 2,300 pops fit.

| Scripts that passed, of 20, on a set of 5,000 in a cluster of three | 2,000 pops | 2,250 pops |
|---|---|---|
| f1b2a065 | 7 | 0 |
| Before the fix | 10 | 0 |
| After it | 20 | 20 |

A quarter of the members was tried too, and broke the rule that a command reads at most two elements for a visit. Keeping the measurement from one command to the next was not built, since any change of the set can make it wrong.

**Test.** `TestAScriptCanPopThousandsOfMembersOneByOne`.

**Cost.** An endless loop of pops is refused later, after 0.32 s in place of 0.16 s on two busy cores.
