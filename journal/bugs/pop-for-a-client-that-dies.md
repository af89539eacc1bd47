# A value is lost if its client or server dies while the pop commits

Status: open.

**Found by** reading the design of [commands that block](../blocking.md).

**How it shows.** A client waits in `BLPOP`, and it or its server dies between the start of the pop and its reply. The value is in no list, and nobody has it.

**Cause.** The pop is a committed write, and the Redis protocol has no acknowledgement of a reply.

**The attempts.** [Pushing the value back](../popped-values.md#a-client-that-dies-the-attempts) was built, and brought deleted data back. For a server's death, [no fix is possible](../popped-values.md#a-server-that-dies-why-nothing-helps).

For a client's death, a pop that only reserves its value until the reply has been sent was not built, so this stays open.

**Test.** `TestAValueThatIsPoppedAsItsClientDiesStaysInItsList`, which is expected to fail.
