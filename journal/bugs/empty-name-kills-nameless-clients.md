# `CLIENT KILL NAME ""` killed every client without a name

Status: fixed before any release.

A script with an unset variable would so have closed most connections. Now a client without a name matches no `NAME` filter.
In the same trial, `CONFIG GET slowlog*` answered that there was no such setting, since `*` was the only pattern that it knew. It now takes any.

`TestTokensLimitWhoSeesAndKillsWhom` shows both.
