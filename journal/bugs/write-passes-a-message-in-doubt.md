# A write succeeded behind a script that got `UNKNOWN` for its message

Status: fixed.

**Found by** the tester of the Redis server's fixes.

**How it showed.** While a channel's shard was down, a script that published there got `UNKNOWN`, and the `INCR` behind it got 1. A client that sent the rest again counted twice.

**Cause.** The two shared an entry, and only the commands with messages were given the failure.

**Fix.** The writes behind the script in its entry get its `UNKNOWN` too, which says that they were made. Writes that share an entry get that code together in any outage. Later ones get `UNAVAILABLE`. A blocking pop shares no entry with such a script, so its value is not lost.
Ending the entry behind each script would give `UNAVAILABLE` to all. It was not built, since no script is known not to publish, and each in a pipeline would cost a commit.

**Test.** `TestNoWriteSucceedsBehindAScriptWhoseMessageIsInDoubt`.

**Cost.** In such an outage, those writes' own replies are lost. A second reader saw that this lost the value of a plain `LPOP` or `GETDEL`, so those now stay out of the entry too. A script that pops still shares it.
