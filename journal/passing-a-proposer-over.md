# Passing a silent proposer over

A shard [waited for a dead proposer](bugs/k22-proposer-dies-before-its-swap.md) whenever the store had restarted, since that node may lead in an epoch that the store forgot.

| Option | Result |
|---|---|
| Excuse any one silent node | Built. In `TestS10ASwapOfUnknownOutcomeIsNotWithdrawn`, a second primary won the epoch that it led. |
| Excuse only a node whose connection has closed | Built. A node can win, write its start entry and die unheard, and two logs then differ within one epoch. `TestS10ADeadProposerMayHaveWonItsSwap` shows the second win. |
| Store its proposal for it, as Paxos would | The intent would have to hold the exact config, which adds a round trip and an fsync to every recruitment. It fails once that node has proposed two. |
| A control member proves by a note that it has not gone back | The note would have to be written between etcd's fsync and its acknowledgement, and would not outlast a loss of power. |
| The others promise to acknowledge nothing in that epoch, compare their logs, and skip it | It needs a durable promise, a fetch of logs, and a rule for a second silent proposer. Not built. |
| An intent says which members its proposals may drop, and any other member skips the epoch | Chosen. |

A member that every proposal kept is a member of the forgotten config, whichever that was. So it holds every commit of that epoch, and can stop its primary by refusing it. Its swap to the epoch after is then an ordinary takeover, and needs no promise and no comparison of logs. Five details make that true.

- It lists only members that the proposer kept, and no joiner. Any other node may lack a commit.
- A swap is sent only once its witnesses have saved the members that it drops, so the usual quorum reports them all.
- The intent has a digest of the next witnesses. It must match the present ones, the holders or a roster. Those who answer must overlap any half of that list, which shows that no second swap followed.
- The intent of a skipping swap keeps nobody, so nobody skips to the same epoch. Nor does that of a renewal.
- A primary that skips begins a new term, so that its log outranks the forgotten start entry.

A primary that the proposer meant to drop hands over to the kept member. Waiting for its turn to end took over 8 s.

**Cost.** A claim and its answer grow by about 20 bytes, and a saved intent by about 70. A proposer names the members that it expects to drop in its first claim. If it then drops another, it waits for its witnesses once more.

**Checked.** In `TestPassingProposersOver`, 25 of the first 40 seeds skip an epoch, and 1,273 new seeds passed. With the dropped members ignored, 4 of its 60 fixed seeds lose a write.
