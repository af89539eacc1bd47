# A blocked pop ended UNKNOWN and lost its job

Status: fixed.

**Found by** the tester who checked a record of clients' requests.

**How it showed.** Of 45 workers that had begun `BLPOP` in an outage, five or six got `UNKNOWN` after one second of a later stall. Their pops then committed, so the jobs were gone.

**Cause.** A request that takes nearly all its time leaves only a second to the commands that had arrived by then, and that included the blocked command itself, for ever. Any stall longer than `--timeout` lost jobs in the same way.

**Fix.** Each try of a client that has been listened to has all its time. A pop that ends `UNKNOWN` is [followed up under its id](../popped-values.md#after-unknown) while its client is connected.

**Tests.** `TestAPopThatBeganInAnOutageHasAllItsTimeInTheNext`, `TestABlockedClientGetsItsValueHoweverLongThePopsOutcomeIsUnknown` and `TestAPopThatItsShardMayHaveForgottenEndsUnknown`.

**Cost.** Blocking pops share no entry with other connections' plain writes. A client whose pop is in doubt waits out the outage, past its own `BLPOP` timeout, and so do the writes of its pipeline that share the entry.
