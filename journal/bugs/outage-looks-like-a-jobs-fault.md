# Libraries take an outage for a fault of their own

Status: open.

**Found by** the tester of applications.

**How it shows.** All three nodes are killed, and restarted 6 s later, behind a gateway with its defaults. BullMQ records all 50 running jobs as failed, although their code returned well, so an owner who retries them does their work twice. A busy Celery worker logs "Unrecoverable error" and exits. When Valkey 9.1 is killed for as long, both go on. With `--timeout 12s`, an outage of 15 s ends the worker too. In a longer run, socket.io's classic adapter raised unhandled rejections, and its streams adapter dropped messages.

**Cause.** Libraries retry after a broken connection or `LOADING`. Once `--timeout` has passed, a gateway keeps the connection open and replies `UNAVAILABLE` or `UNKNOWN`, which they take for a fault of the job or the program.

**No fix has been tried.** The gateway could close the connection in place of such a reply. Many libraries then resend, so that must double no write that Valkey's death would not. Starting the text with `LOADING` would suit redis-py, but BullMQ retries only a connection's errors.

**Test.** `TestAnOutageLooksLikeOneToALibrary`.
