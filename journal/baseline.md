# The baseline

The baseline is commit `8e3b7cc2ea6518be30615e60b9378b738dc68f47`. It is the first on which
`cascade bench --slice` ran for 60 s with no wrong answer, in one region and in six, and before any work
on speed. Later commits are compared with it by that command.

Its `docs/performance.md` gives one run of each, taken a few commits earlier at `964e99a`, on a 32-vCPU
EPYC VM. Neither held the load: excess lag p99 was 8.0 and 7.2 ms, on 16.2 and 17.8 server cores, but read
p99 was 550 and 18.8 ms.

I first read the 550 ms as a fault of the generator, since it was nearly all delay in sending. The generator
was only the victim. The preload had left 63 nodes compacting at once on 32 cores, and that run was also the
first to touch the VM's memory. See [where the slice's cores go](slice-cost.md).
