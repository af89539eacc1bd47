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

