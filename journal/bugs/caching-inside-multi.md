# CLIENT CACHING inside MULTI counted for the wrong command

Status: fixed.

The tester of connections found that the transaction's reads stayed untracked with `OPTIN`, and the next plain read with `OPTOUT`. Those keys then stayed cached for good.

The command ran only when the reply of `EXEC` was worded. By then the transaction had been tracked or not as a whole, and the choice went to whichever command came next.

It now takes effect when it is queued, and each step of a transaction keeps its own choice, as in Valkey. That costs nothing.

The dialogues "opting in within a transaction" and "opting out within a transaction" show it, and so does the scenario `busy-caches`.
