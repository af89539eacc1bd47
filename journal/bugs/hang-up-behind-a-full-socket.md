# A large write that is given up at a stalled gateway can land over a later one

Status: open.

**How it showed.** A gateway was stopped with SIGSTOP. A client sent a `SET`, closed its connection 50 ms later, and set the key again on another. With a value of 900 KB the first write won in 8 of 32 tries, and with 30 KB in none.

**Cause.** A later write [goes by the hang-ups that have arrived](../gateway-hang-ups.md). This one was still on the client's machine, behind the part of the value that did not fit the gateway's socket.

**What could close it.** A later write could treat every connection with a full socket as one that may have hung up. That would hold writes up behind healthy bulk loads, and is not built.

**What avoids it.** `IFVERSION`.

`TestAWriteWhoseHangUpIsBehindAFullSocketDoesNotLandOverALaterOne` shows it, and is expected to fail.
