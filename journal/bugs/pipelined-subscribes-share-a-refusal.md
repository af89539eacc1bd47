# Pipelined SUBSCRIBE commands shared one refusal

Status: fixed.

The tester of the record sent two `SUBSCRIBE` commands together, one of them for a channel that the gateway may not have. Both got one `NOPERM`, and the allowed channel was dropped.
ioredis counts replies, so its later `get("a")` returned the value of `b`.

Such commands are merged so that they share a round of proofs, and their bounds were forgotten.

They are now kept. After a lasting refusal the commands are halved, until each refused one stands alone. A pipeline without a refusal costs the same, and each refusal costs rounds by the logarithm of its length.

`TestEachSubscribeOfAPipelineGetsItsOwnReply` shows it.
