# A recovering primary's time

## The problem

On [the rig](rig-runs.md), writes were prompt only 15 to 24 s after a loss of all power, although the sync set was whole after 6. Shards seemed to pause for seconds, and nobody knew why.
Two rounds had tuned the credits on logs and counters alone. This time every node was profiled through a loss of power, and through a crash that kept the page cache.

- **The primary served reads.** Members have proofs a second or two before followers do. Many clients had dialled them while looking for a way for their writes, and a read that a follower refused as stale went to any open connection.
  The member then became that client's reader. In nine seconds the primary served 78,000 reads and the near secondary 120,000, against none in calm. That took about a third of the primary's half core,
  and its trace showed 50 goroutines waiting for two threads. The reads of that region were the last to be in time.
- **The pauses were no pauses.** Each generator measures its own gaps, and some forwarders had too few credits for their new writes, while stand-ins spent theirs on backlogs. A link's share follows the square root of its new writes, which favours many small links.
- **Cold disks cost 3 s.** Writes were prompt after 16 s with an empty page cache, and after 13 s with a full one. Every first read of a block went to the device by itself, and the check of old files began in the middle of that.

My guesses had been reattaching followers, the index of request ids and handshakes. None of them was large in the profile.

## The changes

1. In a large group, a stale follower sends no read to a member. Clients still reach members when every follower is down, or keeps them in line.
2. While an outage's backlog lasts, a link whose new writes wait accepts three times the usual queue. That closes the other links' windows.
3. A node that has started reads its newest files in order, up to its state's memory, while it waits for its sync set. The check of old files begins after 20 s, and not 10.

A longer patience for the read that tries a follower again was built too. A test showed that hedges already leave a slow member, so it was dropped.

These options for the second change ran in the model of `credit/model_test.go`: 60 links, 60% of the new writes on six of them, a delay of 150 ms on the machine, and a primary that takes twice the load from the fourth second.

| Option | 99% of new writes in time from, s | Writes that failed |
|---|---|---|
| As it was | 13 | 30,200 |
| Late writes steer to an empty queue | 13 | 36,300 |
| The same, with half of the floor for them | Not within 17 | 36,400 |
| Shares follow the new writes to the power 0.8; 1 | 13; 11 | 24,900; 22,900 |
| A longer queue whenever any new write waits | 7, but with six busy links only 63% were in time for a while | 22,300 |
| A longer queue for the answers of new writes | 7, but a test of six links failed | 20,100 |
| **A longer queue once a new write has waited 40 ms** | 5 | 22,400 |

The first option is the one that [the journal on credits](credits.md) had named as the next to try.

## Figures

Each row is one set of machines, and gives the seconds after each restart from which 99% of writes were in time.

| Build | The primary's machine in calm | In time from, s | Writes that failed |
|---|---|---|---|
| 5d8da843 | 84% | 14, 13 | 19,200, 12,000 |
| With the three changes, on the same machines | 81% | 10, 9, 10 | 2,700, 5,300, 6,700 |
| Other machines, after a failover had moved the seats | 90% | 17, 16, over 22 | 31,800, 42,700, 55,100 |
| The same, with reads that leave a member, and after a flood too | 85% | 18, 15, 18 | 50,800, 46,200, 34,700 |
| The same machines, with 4bf65133 and no earlier fault | 91% | 15, 16, 15 | 23,500, 20,200, 3,500 |

The three changes were not measured apart.

**Dropping the longer patience was a mistake.** In the third row the primary again served 90,000 to 170,000 reads, from clients whose followers had kept them in line. My test had made the member slow too, but a member serves reads promptly while its writes queue.
A review had 15 ms for a dial, a handshake and a read, and each next one went to another follower, 3 s later. A review that would relieve a member now has 2 s more, and may ask the same follower again.
In the fourth row the primary served 200, 25,000 and 200 reads. There the sync set was whole only after 7 to 8 s, since the flood had left more to replay.

What remains is processor time. A recovering primary gets half a core of its machine's two, and takes 3,000 to 9,000 writes a second with it.

## Floods that passed for outages

Three floods of 100,200 writes a second collapsed, on two sets of machines. Refusals took up to 12 s, followers fell up to 10 s behind, and in many seconds no confirmed write was in time. A fourth, with a slower primary, was sound.

I first blamed the second change above, and then the followers' load. Both had a part, but neither was the cause. The first second of a flood fills the forwarders, so clients take their late writes to other followers.
Each such link had never had a confirmation, which was all that the test for an outage asked. It therefore kept every write of the flood for 12 s, and refused none, so its clients shed none either.
An outage now needs a change of the sync set, or 2 s in which a confirmation was due. In the model, six links that join a flood with late writes had brought the writes in time down to 45% of those confirmed.

| Build | Confirmed a second | Of those, in time | Seconds of 60 in which refusals took over a second, at p99 |
|---|---|---|---|
| 2d115513 | 11,400 | 39% | 56 |
| The longer queue only after a change of the sync set, with a slower primary | 8,700 | 96% | 0 |
| The same with a quicker one | 14,800 | 25% | 60 |
| The same, and the primary slows down once a sixth of its followers lag by half a second | 4,000 to 36,000 | Often none | Nearly all |
| **The stricter test for an outage**, in two runs | 11,600; 9,100 | 89%; 84% | 7; 4 |

The fourth row's trial changed two constants and the refusal's text, and was dropped. A shorter allowance for the commit's time was built and not run.
In those two runs, most of the late writes were those of the first five seconds, before the queues had recognised the flood.
A third, on machines that lost more time to their hosts, [collapsed all the same](rig-runs.md#question-do-seats-stay-for-ten-calm-minutes). So the followers' load is a cause by itself. [They now limit the intake.](followers-limit-the-intake.md)
