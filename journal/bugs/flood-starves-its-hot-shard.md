# A flood of many shards can leave its hottest almost no writes

Status: open.

**Found by** the model of the credits, in a search for [who gets nothing in a flood](../followers-limit-the-intake.md#who-gets-nothing-in-a-flood).

**How it shows.** One shard has 15% or more of a flood, and the others alone bring more than the primary takes. Nearly all of that shard's writes are then refused. No answer is wrong.
On six nodes with Go clients, it averaged 747 writes a second or more, with gaps of up to 1.4 s. Those clients shed most of a flood themselves, which the model's senders do not.

**Cause.** A link always sends the writes of quiet shards first, and nothing is kept for the others.

**What was tried.** While a flood was shed, one write in sixteen was a busy shard's. That cured the model, whose primary confirmed 4,110 to 4,190 writes a second in every case.

| Times the capacity, for 20 s; the hot shard's part | Its writes a second, without; with | Its longest gap on one link, in s |
|---|---|---|
| 12; 7% | 340; 339 | 0.6; 0.6 |
| 12; 15% | 75; 104 | 6.3; 0.9 |
| 12; 30% | 0; 260 | All 20; 0.7 |
| 3; 30% | 54; 233 | 12.2; 0.5 |

Then six nodes on a busy machine, whose members shared a processor, were offered 150,000 even writes a second and 30,000 to one key, for 15 s.

| Four runs each | Without | With |
|---|---|---|
| The hot key's writes a second | 4,447; 1,512; 747; 30,003 | 2,774; 1,929; 1,762; 947 |
| The even writes a second | 47,200; 56,300; 45,100; 45,700 | 39,600; 41,800; 40,400; 46,400 |
| Their longest gap, in s | 1.5; 1.9; 1.8; 1.2 | 3.0; 3.7; 3.1; 2.6 |
| Those that failed and were not shed | 0; 0; 0; 0 | 219; 1,835; 0; 0 |

So the hot shard gained nothing that shows, and the others' gap was longer in every run. With either build, writes nearly stopped as the warm-up ended, and that stop was the longer one with the rule. I did not find out why, and took the rule out again.

**Test.** `TestAFloodLeavesItsHottestShardSomeWritesOnEveryLink` in `internal/protocol/credit` is expected to fail.
