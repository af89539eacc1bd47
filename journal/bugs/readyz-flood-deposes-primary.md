# Callers with no token deposed a primary through /readyz

Status: fixed.

**Found by** the tester of floods.

**How it showed.** With 4,096 shards on four nodes, 250 connections that asked for `/readyz` made a healthy primary lose its shards.

**Cause.** Each request described every copy under the engine's lock, and pings queued behind them. `/metrics` and the verbs of `cascade status`, the dashboard and the planner did the same.

**Fix.** All who wait share one look, and it rests seven times its own length before it is repeated. A periodic copy would be simpler, but `cascade recover` needs an answer from after its question. A question about one shard no longer describes the others.

**Cost.** An observer can wait up to 0.1 s more.

**Test.** `TestACrowdOfObserversTakesFewSteps` and `TestASharedLookIsNeverOlderThanItsCall`.
