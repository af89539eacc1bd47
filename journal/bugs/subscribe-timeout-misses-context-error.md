# A `Subscribe` that ran out of time often did not match the context's error

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Of 500 calls that timed out, 164 did not match `context.DeadlineExceeded`. None named its shard or node, and nor did the error that ends a subscription.

**Cause.** The hub passed on only the code and reason of the router's error. The client took the cause from the context, whose timer often fires just after the router's.

**Fix.** The hub passes on the whole error.

**Cost.** None.

**Test.** `TestSubscribe`, with a context whose timer is late.
