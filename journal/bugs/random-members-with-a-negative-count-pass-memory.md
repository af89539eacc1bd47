# Draws with a negative count ran outside every budget

Status: fixed.

**Found by** the tester of limits.

**How it showed.** 200 connections each sent `SRANDMEMBER coin -500000` for a set of two. A node of 256 MiB took 3 GB.

**Cause.** A read's first try needs no place, and ended only when it had read 64 KiB. A draw reads next to nothing, and built 24 MB of members and its whole reply there. A fetch of cold rows ran whole queries with no place too.
Two replies of the Redis port were not counted either: `COMMAND INFO` gathered all its answers, and a connection kept 16 bytes for each word of a large command while it waited for its client.

**Fix.** The first try, and a fetch, have [a budget](../request-budgets.md) of 4,096 visits and 64 KiB. A query that passes it starts again in a place. `COMMAND INFO` sends as it goes, and the list of words is freed with its command.

**Cost.** A read of over 4,096 members of small collections now waits for a place.

**Tests.** `TestManyLongRepliesToLittleDataStayWithinMemory`, `TestAQueryThatWorksMuchAndReadsLittleNeedsAPlace` and `TestEveryCommandKeepsToItsBudgetAtTheEdgesOfItsLimits`.
