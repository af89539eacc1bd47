# A pipelined write ran behind a blocking pop that got OVERLOADED

Status: fixed.

**Found by** a tester of pipelines.

**How it showed.** With no memory for more blocked clients, `BLMOVE` got `OVERLOADED` and the `SET` behind it was stored. A client that sent the rest again applied it twice.

**Cause.** The refusal of the waiting room raised no fence.

**Fix.** It does, for a command that writes. That costs nothing.

**Test.** `TestAWriteBehindARefusedBlockingPopIsNotAttempted`.
