# Followers that are late whatever the load keep writes from growing

Status: open.

**Found by** the simulator, with 800 ms added to every link into a region that has three of nine followers. 400 ms, or a loss of 10%, began limits that ended by themselves.

**How it shows.** While an eighth of the followers stay late, the primary's limit stays at 1.25 times the load at which that began. That load loses nothing. In the model, a load that doubled five minutes later had 37% of its writes refused, though the followers could have applied twelve times as many. No answer is wrong.

**Cause.** A follower takes up to 700 ms of its proofs' age for its path, and is late from 250 ms beyond that. The primary cannot tell such lag from a backlog that does not shrink. It raises its limit, and learns the usual load, only while the followers keep up.

**What might help.** The primary could raise the limit for a trial, and keep the rise if the lag does not grow. Followers do not report that yet.

**Test.** `TestLagThatNoLoadCausesLetsTheLoadGrow` in `internal/protocol/credit` is expected to fail.
