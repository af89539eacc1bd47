# Nodes whose log reader had gone died together at the next failover

Status: fixed.

**Found by** the tester who worked from published failure reports.

**How it showed.** Each node that logged the failover was ended by SIGPIPE, which was most of the group.

**Cause.** Go ends a program that writes to a broken standard error, unless it has asked for that signal.

**Fix.** `cascade node`, `control` and `up` ask for it. Other commands still end, as a pipeline expects.

**Cost.** None.

**Test.** `TestServersOutliveTheReaderOfTheirLog`.
