# CLIENT CACHING NO outlasted a command that was too large

Status: fixed.

A tester of connections sent `CLIENT CACHING NO` and then a `SET` of over 1 MiB, with `OPTOUT`. The next `GET` was not tracked, so its value stayed cached for good.

The parser refuses such a command, which then never reached the code that uses the choice up.

A command that the parser refuses now uses it up, as an unknown one does. That costs nothing.

`TestACommandThatIsTooLargeUsesUpClientCaching` shows it.
