# A short timeout over TLS can pass for a half-close, and its write then undoes a later one

Status: open. `c8817e44` has it too.

**Found by** the tester of the final check, in a record of clients' requests.

**How it shows.** A TLS client sent `SET k old` to a node that had just restarted from a loss of power, and closed after 150 ms. It got `OK` for `SET k new` through a gateway 1.6 s later. The key then went back to `old`.
The tester's script repeated that for 2 of 137 keys. None of 222 went back with a timeout of 300 ms, and none of 271 if the client closed without ending TLS first.

It needs no loss of power. In the test, a follower's link is held, and it is paused for 40 ms as each write comes. The client closes after 125 ms. In ten runs, 99 of 100 keys went back.
An earlier form of the test lost 21 of 36 keys. It lost none of 36 without the pause, without TLS, or with a timeout of 250 ms.

**Cause.** The end of TLS hides when the last command came. So `endedPromptly` in `resp/timeouts.go` counts from when the server read it, unless the server's pulse shows a stall of over 0.1 s.
A shorter delay goes unnoticed, and comes off the client's wait. If 0.1 s or less remains, the client is taken for [a script that has closed its sending half](tls-half-close-is-refused.md).
The primary refuses the write as overtaken, but the server then repeats it with a new postmark.

By the code, that reaches timeouts of about 0.2 s, and longer ones if one connection is starved while the pulse goes on. A gateway has the same rule. Neither was tried.

**Tried.** With every hang-up over TLS taken as unclear, none of 60 keys went back, which confirms the cause. But that undoes [the fix for long scripts](failover-cuts-a-tls-script.md), whose test then fails.
Any script that closes its sending half could lose its writes to a failover or to another writer of its key. They would get errors, so that is the safer side. It was not adopted, since no time was left to measure that cost or have it tested.

**Not tried.** The server could ask its kernel after each read over TLS when those bytes came, and count from then. If the hang-up is there already, it would be unclear. That costs a system call for each read.
A finer pulse would only narrow the gap.

Give a TLS client a timeout of 0.3 s or more, or use `IFVERSION`.

**Test.** `TestATimedOutWriteOverTLSThatIsReadLateDoesNotUndoALaterOne`, which is expected to fail.
