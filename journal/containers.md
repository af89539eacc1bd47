# Memory in a container, the advertised address, and the manifests

## The problems

Four nodes in cgroups of 512 MiB took the default of 768 MiB each. The kernel killed the first after 298, 345 and 422 MB of writes, in three tries. With `--memory 400MiB` none died in 800 MB.

`--advertise 127.0.0.1:7016` and `--advertise [::1]` were joined to the listener's port unchecked. The nodes started, and no write succeeded.

## Memory

| Option | Verdict |
|---|---|
| Warn if the default is above the limit | The node still dies. |
| Take the lesser of 768 MiB and a share of the limit | Safe, but a node in 32 GiB would use a fortieth of it. |
| Take a share of the least limit on the cgroup's path | A pod without a limit would take three quarters of what all pods share. |
| Follow the process's own limit both ways, and let a limit above it only lower the default | Chosen. |

The share is three quarters. The run above survived at 78%, and a thousand busy connections have taken a node 20% past its setting. No other share was measured, and the new default has run only against mocks of the cgroup files.
The price is that several nodes which are started by hand under one limit each take it for their own. `cascade up` and `cascade dev` divide it.

## The address

A name that does not resolve is accepted, since a pod's name resolves only some time after its start. A node could dial its own advertised address as a check, but many networks that map ports do not lead back to the sender.
So only what cannot work anywhere is refused, and `status` names the flag when a lookup fails.

## The manifests

- Nodes advertise their pods' names and not their addresses. A new address costs 3 s, a new layout and a working control store at each restart.
- The gateways' service first had affinity by client, to keep quick reads. Affinity ends when a gateway turns unready, while its connections stay open, so a pool could miss its own writes. The gateways have `--max-age=0` instead.
- Control members have no probe of liveness. One that waits for the others would be killed in a loop.
- Founding is a manual step, since a job would run again over an emptied store.
