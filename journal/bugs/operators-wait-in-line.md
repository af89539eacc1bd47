# An operator's commands waited behind the crowd

Status: fixed.

**What happened.** After a power loss in which two members stayed down, fifty clients waited in the lines of the other nodes. `cascade locate` failed
with "the node is starting or recovering, and asks clients to wait". An independent test of the line found it, before any release had it.

**Cause.** Every router that was not a node's own joined the back of the line. A recovering node lets in four clients a second for each processor, and a survey
gives a node 1.2 s. So for a node's first 30 s, `status` and `locate` took it for one that is down. In an open cluster no certificate takes a server past the line,
so the same held for the planner and for `recover`, which chooses among the copies that answer.

**Fix.** These few routers set `route.Options.Operator`, and do not offer to wait. Under TLS they get every other turn, and without it they go in at once, as before there was a line.
Longer timeouts would not do, since a line may be as long as `--max-clients`.

**Test.** `TestAnOperatorGetsPastTheLineOfANodeThatCannotRecover`, in `cmd/cascade`.
