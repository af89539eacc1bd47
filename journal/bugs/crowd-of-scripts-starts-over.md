# Scripts with an undeclared key collapsed in a crowd

Status: fixed.

The tester of limits found it. Ten clients of one database ran about 1,000 short scripts a second, and 500 clients ran 100, with errors.

A script's claim dropped the work of every later write of its tag. When it ended, all those went to workers again, and the first to claim dropped the rest again.

A script whose work is dropped now takes the same claim, and waits for the one ahead of it. So each is evaluated about twice.

| Option | Verdict |
|---|---|
| Keep the claim that a dropped evaluation had asked for | Most have not run when they are dropped. Not built. |
| Claim the key, and not its tag | Such scripts could run side by side, but a queue's script would start over for each of its many keys. Not built. |

A script that has declared all its keys also joins the line, if a worker has it at that moment.

Test: `TestW7ACrowdOfScriptsWithUndeclaredKeysFormsOneLine`.
