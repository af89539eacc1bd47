# Revoking a token made redis-py apply half a pipeline twice

Status: fixed.

The tester of clients replaced a token as the manual says, while pooled connections still used the old one. Pipelines of `INCR` succeeded, and their first part had counted twice.

The rest of such a pipeline got `NOAUTH`. redis-py takes that for a broken connection, logs in with the new token, and sends everything again.

If the connection has written since its last silence of 100 ms, the commands that have arrived now get `NOPERM`, which is not resent. The next pipeline gets `NOAUTH` from its start. A busy writer therefore sees an error
or two when its token is revoked.

`TestATokenStopsInTheMiddleOfItsPipeline` shows it.
