# A short timeout over TLS passed for a half-close, and its write then undid a later one

Status: fixed. `c8817e44` has it.

**Found by** the tester of the final check, in a record of clients' requests.

**How it showed.** A TLS client sent `SET k old` to a node that had just restarted from a loss of power, and closed after 150 ms. It got `OK` for `SET k new` through a gateway 1.6 s later. The key then went back to `old`.
The tester's script repeated that for 2 of 137 keys. None of 222 went back with a timeout of 300 ms, and none of 271 if the client closed without ending TLS first.

It needs no loss of power. In the test, a follower's link is held, and it is paused for 40 ms as each write comes. The client closes after 125 ms. In ten runs, 99 of 100 keys went back.
An earlier form of the test lost 21 of 36 keys. It lost none of 36 without the pause, without TLS, or with a timeout of 250 ms.

**Cause.** The end of TLS hides when the last command came. So `endedPromptly` in `resp/timeouts.go` counted from when the server read it, unless the server's pulse showed a stall of over 0.1 s.
A shorter delay went unnoticed, as did a longer one of a single connection, and came off the client's wait. If 0.1 s or less remained, the client was taken for [a script that has closed its sending half](tls-half-close-is-refused.md).
The primary refused the write as overtaken, but the server then repeated it with a new postmark.

**Fix.** The server keeps a time before which the last command cannot have come, and a hang-up must also lie within 0.1 s of that. It takes the latest of three:

- When the client can first have had the server's part of the handshake.
- The last sweep that did not find the input. With each pulse, a server with TLS has package `poll` notice every socket that is ready. This holds however late the loop or the reader is, and is usually at most 50 ms early.
- The kernel's date of the last bytes, from the look that a write takes anyway. It counts only before the hang-up, and within 0.1 s of the time so far, since later bytes could be the end of TLS.

| Option | Outcome |
|---|---|
| Take every hang-up over TLS as unclear | None of 60 keys went back. But on a healthy cluster, 354 of 516 half-closed scripts that shared a hot key got an error. |
| Ask the kernel after each read, and call it unclear if the hang-up is there already | Not built. A script's hang-up is often there already, so it would be refused as above. It also costs a system call for each read, and can take the end of TLS for a command. |
| The same, but trust the pulse if the hang-up is there | Not built. It misses a connection that waits for a worker while the pulse goes on. |
| Sweeps, made finer by the kernel's date | Chosen. None of 706 such scripts got an error, on busy cores. They were short and long, on new and idle connections, at nodes and at a gateway. |

With stalls of 40 to 80 ms and timeouts of 125 to 160 ms, the tester's second script lost 27 of 48 keys before the fix, and none of 48 after it. The first lost none of 378.

**Cost.** Two system calls for each pulse, and two locks for each batch over TLS. Speed was not measured.
A half-close is now also unclear if the server reads the script late and the hang-up is over 50 ms behind it, or if the client took over 0.1 s for its part of the handshake and sent its script with that.
Such a script gets an error only for a key that another client writes meanwhile, or [in a failover](failover-cuts-a-tls-script.md).

**What remains.** Both dates are good to a tick of the kernel, so a timeout of under about 0.12 s can still pass for a half-close. A socket that `poll` has not adopted, as outside Linux, is dated by its read as before.

**Tests.** `TestATimedOutWriteOverTLSThatIsReadLateDoesNotUndoALaterOne`, `TestATimeoutOverTLSIsNoHalfCloseHoweverLateItsWriteIsRead`, `TestAHalfCloseOverTLSOnAnIdleConnectionLeavesNoDoubt`, and `TestInputIsDatedByTheLastSweepBeforeIt`.
