# A crowd that nearly fills the processors can keep a cluster down

Status: open.

**Found by** the project's crowd test, which had passed before on the same virtual machine.

**How it shows.** With 24 nodes on two processors, almost no write of 300 clients was answered within a second in the 4 s before the primary was stopped. Five seconds after that stop, no write and no read was. That was so in five runs of five, and in three of three at 7647529. The runs overlapped on separate processors of one machine. No answer was wrong, and every write was read back once the load had ended. On four processors, three runs of three passed.

**Cause.** Three quarters of the time goes to the followers, mostly for waking and for system calls, and the primary gets no larger share than one of them. It took one step for each frame of each connection,
and a starved primary made only 5 to 30 such steps a second. So its queue grew however cheap the writes were. Writes that had queued for 3 s were then handed back and repeated.

**What was tried.** A step now takes all the frames at hand from all connections, and a queued write is [not repeated](flood-ends-in-unknown.md). That was not enough: with the rest of the machine
at a load of about 200, two processors still answered almost no write in time. Three did.

**What is left.** The load must cost less. A new client opens four connections where two would do, since its first read is hedged while it still shakes hands. Each client with a slow write asks its forwarder twice a second, which adds an eighth to the requests.
The test was an ordinary one, and has been demoted with its load and limits unchanged. The test on four processors that must pass is an easier one, and does not replace it.

Since nodes [take turns](../full-machines.md), the test has passed five times in five. While the hypervisor took a third of the time, the same load had 1 to 4% of its writes late or shed with no fault, so the test stays marked.

**A trial of both savings.** A client waited 2 s, and not 0.5 s, before it asked a forwarder again that had not called itself cut off. A read opened no other connection for 1 s while its first was shaking hands.
The test passed as written, so a copy offered more. The builds alternated on the same processors of a busy host.

| Writes a second, and as many reads | Build | Dials as the crowd arrived | Questions after that | Writes in time, in the 5 s after the stop | In the next 3 s |
|---|---|---|---|---|---|
| 4,000 | As it is | 1,213 to 1,326 | 2,692 to 4,119 | 93%, 91%, 96%, 98% | 100% in all |
| 4,000 | The trial | 1,200 to 1,405 | 867 to 1,889 | 79%, 47%, 100%, 99% | 100% in all |
| 5,500 | As it is | 1,365, 1,559 | 3,492, 2,704 | 98%, 100% | 100%, 100% |
| 5,500 | The trial | 1,362, 1,366 | 2,016, 2,577 | 95%, 3% | 99%, 38% |

The dials did not fall, so the first read's hedge does not seem to cause them. The questions did, but they are only 2 to 4% of the requests here, and writes came back no sooner. A client would also learn up to 1.5 s later that its forwarder is cut off. Neither change was kept.
The host's speed matters more than either: at a busier moment, the unchanged build shed 23% of 5,000 writes a second before any fault.

**Test.** `TestCrowdIsServedOnScantProcessorsAfterThePrimaryStops` is expected to fail, and shows it in some runs. So does the calm time of `TestCrowdIsServedAfterAllMembersStop`.

One cause of runs that fail before any fault is now measured. The test pins the servers to the last processors, and on one host the last took all of the disk's interrupts. An fsync then took 0.3 to 2.9 s, in two runs. On other processors, with [credits](../credits.md), every write was in time before the stop and from its end on, in one run.
