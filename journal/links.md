# Links: what a frame costs

## Problem

A tree edge carries about 250 frames a second, and a node has 5% of a core for everything. At that
rate a process sleeps between frames, so the cost is in waking threads and not in moving bytes.

## Options

CPU for one 5 KB frame at 250 a second, between two processes on loopback of a shared 32-vCPU VM. Three
runs of 2,000 frames, with other load on the machine. The sender's figure leaves out its pacing timer.

    go test ./internal/net/link -run '^$' -bench FrameCost -benchtime 2000x

| Option | Sender, µs | Receiver, µs |
|---|---|---|
| Hand each frame to a writer goroutine; `syscall.Read` and `Write` | 174-197 | 158-169 |
| Write in the caller's goroutine; `syscall.Read` and `Write` | 190-231 | 159-163 |
| Write in the caller's goroutine; `RawSyscall` (chosen) | 56-68 | 67-79 |

The second row is `syscall_portable.go`, which macOS and race builds use. The first is that, with
`tryWrite` taking nothing. [security.md](security.md) has the same measurement under TLS.

The guess was that the hand-off would be the cost. It made no difference here. An ordinary system call
tells the scheduler, which wakes the runtime's monitor thread if the process was idle. The sockets are
non-blocking, so the calls are safe to make raw. **The saving probably shrinks if the same wake-up makes
any ordinary system call**, such as a log write, since that wakes the monitor anyway.

## The read that finds nothing

After each batch the reader makes one more `read`, which returns `EAGAIN`. It stays. Go's poller is
edge-triggered, and when data and a close arrive together one event covers both. Sleeping after a short
read would then miss the close, and failover depends on seeing it. `RawConn.Read` also clears readiness
on entry, so it would miss data that came between two calls.

## Telling death from silence

`TCP_USER_TIMEOUT` of 2 s ends a connection before retransmissions back off far, and dials time out in
750 ms. With the kernel discarding every packet, frames flowed 0.62 s after healing (three runs, healed
early in a dial).

That timeout also fires when a live peer does not read, and it can look like a death at both ends:

- The kernel reports the timeout once, to the reader or the writer. The other sees an end of file or a
  broken pipe. A test caught the sender reporting its slow peer as down; both errors are now consulted.
- The slow receiver later finds a reset, or half a frame. It dials before it reports the sender.
- A paused node wakes to a queue of abandoned dials. A connection counts only once it is confirmed.

## The clock

Reading `CLOCK_BOOTTIME` took 364 ns, as a real system call. `clock.Now` takes 73 ns: it uses Go's clock
plus an offset, and asks the kernel again when the wall clock jumps against it, or after 100 ms.
