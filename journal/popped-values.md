# Getting a popped value to its client

## The problem

Once a blocking pop has committed, its reply is the only copy of the value. The value was lost in four ways:

1. The pop ended `UNKNOWN` and then committed.
2. A stopping server sent the value, and closed the connection on which the worker would have recorded it.
3. The client died while the pop committed.
4. The server died while the pop committed.

The first two are fixed. The last two are [a limit](bugs/pop-for-a-client-that-dies.md).

## After `UNKNOWN`

The server keeps the pop's id open, so that the shard keeps its outcome, and asks for that outcome for as long as the client is connected.
It asks with a write that cannot succeed. If the pop was logged, the client gets its reply. If not, the question takes the id, and a new try follows.

| Option | Result |
|---|---|
| Repeat the pop itself | Rejected. An entry holds the pops of many clients, and would take values for those that have left. |
| Give each pop an entry of its own | Rejected. A crowd of workers would cost a request each. |
| Let pops share entries with any write | Rejected. The other writes must end at their timeout. |
| **Pops share entries only with pops** | Chosen |

A shard remembers an id for three minutes of log time. So "not logged" is believed only within two minutes, and later the client gets `UNKNOWN`. An outcome that is found is good at any time.

A plain `LPOP` still ends at `--timeout`. Its client has a timeout of its own, after which it would send the command again.

## In a planned stop

A stopping server closes its ports and starts no more blocking pops. It serves all else until half a second after its last pop, and for at most a sixth of the stop's time.
Blocked clients are held until then, and not closed, because Celery drops all its connections when one closes. A server that has popped nothing lately stops as soon as before.

## A client that dies: the attempts

**Pushing the value back** was built. If the reply could not be sent, the server pushed the value where it had been. Another client sent one command between the two commits, on a list whose only value was `job`:

| That command, and its reply | The list afterwards |
|---|---|
| None | `job`, as wanted |
| `LLEN`: 0 | `job`, which nobody has pushed since |
| `DEL`: 0 | `job` is back after its deletion |
| `FLUSHDB`: `OK` | `job` is back after its deletion |
| `SET`: `OK` | The value is lost all the same |

A condition on the push cannot mend the second and third rows. Reads and a delete of an absent key are not logged, so the shard is in the same state as in the first row. That trades a loss which Redis has too for answers that no Redis gives.

**Reserving the value, replying, and then removing it** was not built. From the reservation to the removal, no copy can tell whether the client has the value, so every read of the list must wait for that one server.
It also costs each job a second commit, and still loses the value if the client dies just after the reply has left.

## A server that dies: why nothing helps

The Redis protocol has no acknowledgement of a reply, and a client that reconnects brings no id.
Take two runs in which the server dies after the commit, once just before it sends the reply and once just after. The rest of the cluster sees the same in both.
If it keeps the value removed, the first run loses it. If it puts the value back, the second run hands it out twice, and each value is promised to be popped once.
Replying before the commit only swaps the two cases. Valkey has the same choice, with a window of microseconds in place of one commit.
