# Revoking a token made redis-py apply half a pipeline twice

Status: fixed.

The tester of clients replaced a token as the manual says, while pooled connections still used the old one. Pipelines of `INCR` succeeded, and their first part had counted twice.

The rest of such a pipeline got `NOAUTH`. redis-py takes that for a broken connection, logs in with the new token, and sends everything again.

If the connection has written since its last silence of 100 ms, the commands that have arrived may now end within 0.75 s, which keeps a revocation within its two seconds. What is left then gets `NOPERM`,
which is not resent. The next pipeline gets `NOAUTH` from its start. So a slow pipeline costs its program an error.

`TestATokenStopsInTheMiddleOfItsPipeline` shows it.
