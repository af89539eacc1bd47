# What a burst may do to the collector's limit

**The problem.** A limit that never gives way turns a heap that is too small into an outage, since the collector then takes half of the processors. One that follows the last collection [follows noise](bugs/burst-raises-the-collectors-limit.md).

**The decision.** The limit gives way only to the least that was live in the last 3 to 6 s. A heap above that, and above three quarters of the limit, is a burst, and the node pushes back. Meanwhile the limit may rise only into memory that is measured to be free.
It collects again every 50 ms until that ends, since refused requests make no garbage, and nothing else would look again.

These are the fullest node's peaks, in times `--memory`, for a thousand puts of 1 MiB at nodes of 256 MiB. They are from two to four runs on four cores of a busy machine. Each row includes those above it.

| Step | Plain | Puts confirmed | With TLS and a full row cache |
|---|---|---|---|
| Before | 0.99 to 1.25 | 457 to 620 | Not run |
| The lasting limit, refusals, measuring what is outside the heap, and one buffer for a frame | 0.69 to 0.81 | 118 to 295 | 1.25 to 1.37 |
| TLS reads little ahead, and the executable's pages are measured too | 0.76 to 0.83 | 204 to 424 | 1.21 to 1.22 |
| Frames wait in order, for as long as the line moves | 0.77 to 0.82 | 239 to 321 | 1.06 to 1.11 |
| The line slows while the heap is short | 0.85 to 0.87 | 484 to 512 | 1.07 to 1.09 |
| A burst borrows what the caches have not filled | 0.85 to 0.87 | 346 to 382 | Not run again |

**What failed.**

- Refusing alone was too eager. The frames that waited to be refused were themselves a third of the heap, so the node stayed short, and confirmed a third as many puts.
- With no borrowing, a flood of 1,000 Redis pipelines of small reads and writes kept the collector running, and was answered at half its old rate in one run. With it, two such floods made 79 to 89% of their old rates, in two alternating runs each.
- At first any write of 16 KiB was refused. That took in the small writes of pipelines, which a server merges, and `TestFloodThroughRESP` failed in both of two runs. Now the size of the values counts.
- At first a frame waited for room for at most 3 s, as it does for a place. A crowd then gave up together, and evicted each other as before.
- The line first counted only a frame that found room as a sign that it moved. A tester then had 110 clients upload 1 MB in 2 s each, and they evicted one another until none was confirmed. Bytes that come in steadily now count too, which `TestSlowButSteadyUploadsEvictNobody` holds.
- At 128 MiB the mark lay only about 10 MiB above the lasting heap, and a tester had 1 to 5% of a light load's large values refused. Asking for 24 MiB more left three refusals in a run, so a burst must also show in two collections in a row.
- A fixed mark of three quarters would refuse large writes for good on a node whose indexes and request ids fill its heap. So the mark is also at least halfway from the lasting heap to the limit. This was reasoned, and `TestTheLimitGivesWayToWhatLasts` holds it.

**Not tried.** glibc keeps the freed blocks of large values, which is most of the C heap's 30 MiB. A fixed threshold for mapping them apart would give those back, at the price of page faults in each large read.
