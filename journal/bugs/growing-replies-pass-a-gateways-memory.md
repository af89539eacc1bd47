# Many Redis clients whose replies suddenly grow take a gateway past `--memory`

Status: open.

**How it shows.** 500 clients of a gateway with `--memory 256MiB` read short values. Then each sends a pipeline of `GET`s for values of 14 KB or 1 MB, and reads no reply.
The gateway reached 261 to 299 MiB resident, against 244 to 275 at d6edce03. Another client waited about 5 s for a short value, and up to 12.6 s in a run with 2,000 clients. Reads can get `OVERLOADED` or `UNAVAILABLE`. No wrong value was seen.

The manual calls the limit [soft](../../docs/overload.md#memory), and asks for a fifth more room. With 2,000 clients and values of 100 KB, the gateway can pass that too: the most seen was 354 MiB. All these runs were on a busy machine.

**Cause.** It has not been traced. The guess is that a connection starts many reads at once while its replies are short, and that their answers arrive before a budget can hold them back.

**Test.** `TestRepliesThatGrowKeepAGatewayWithinMemory`, which is expected to fail at times. It has 2,000 clients, because its 500 stayed just under the setting, at 244 to 253 MiB. With them it took 238 to 313 MiB in five runs, and passed the setting in three. It does not check the other client's wait.
