# A flood begins with late answers

Status: open.

**Found by** floods on 24 machines, and on one.

**How it shows.** For the first two or three seconds of a flood, many writes are confirmed or refused after more than a second. Refusals took up to 2 s on 24 machines, and up to 3 s beside starved followers on one. No answer is wrong.

**Cause.** A queue must stand and grow for most of a second before it counts as a flood, and clients shed nothing until they hear a refusal. A forwarder that is short of processor time first has to read what they sent meanwhile.

**What was tried.** [A quicker test](../followers-limit-the-intake.md#what-failed-on-the-way) also shed writes that only a dead forwarder had held up.
A forwarder is not told a write's age under a second, but it knows a repeat. So the same test was tried in the model without counting repeats, and was not kept. The model's primary takes 4,170 writes a second.

| Load | As it is | With that test |
|---|---|---|
| A flood of twelve times the capacity: late answers in its first 3 s | 2,827 | 1,491 |
| The same at twice the capacity | 2,927 | 2,927 |
| 2,000 writes change their forwarder, half or all of them repeats: refused | 0 | 0 |
| The same, with no repeat | 0 | 1,172 |
| A burst of 16,700 new writes in 0.8 s: refused | 0 | 11,400 |

No test of age can spare the last one. Until such a burst ends, it is the same as a flood's beginning.

**Test.** `TestAFloodsFirstWritesAreConfirmedOrRefusedInTime` in `internal/protocol/credit` is expected to fail.
