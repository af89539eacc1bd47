# Bull ran no job in a numbered database

Status: fixed.

**Found by** the tester of applications.

**How it showed.** With `db: 1`, up to 40 of 40 calls of Bull's `add` threw although their jobs were stored, and no job ran. Celery could not keep its results in such a database.

**Cause.** Both publish in a script or transaction, which was refused unless the channel happened to lie in the database's shard.

**Fix.** The client's server [publishes such a message after the commit](../messages-from-a-database.md).

**Tests.** `TestATransactionOrScriptInADatabasePublishesToAnyChannel` and `TestAWriteWhoseMessageCannotBePublishedSaysSo`.

**Cost.** Such a call takes a second commit, and is not atomic with its messages. A script's messages count as part of its reply, which may have 1.5 MiB.
