# A revoked token worked for as long as its pipeline

Status: fixed.

The tester of limits revoked a token behind a slow pipeline, which read and wrote for 16 s more.

Access was checked once for each read buffer.

It is now checked as each command is parsed, and again before each request that a waiting command makes. A connection that loses its token has 30 s to give another. It costs a reading of the clock for each command, and a lookup for each request.

`TestATokenStopsInTheMiddleOfItsPipeline` shows it.
