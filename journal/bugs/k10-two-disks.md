# A short silence gave up the third disk

Status: fixed.

A shard with four hosts or more now [never confirms on two disks](../never-two-disks.md). The rest of this page is the argument for the wait of 6 s that came first. It took the 10 s of a failover as fixed.

The tester of admitted limits put a secondary and all followers out of reach for two seconds, and then destroyed the other two members. The writes of those seconds had been confirmed on two disks, and were lost.

A search for a recruit failed after 300 ms without an answer, and two members then committed at once, although P5 allows 10 s.

If the absent nodes are on two hosts or more, writes now wait until 6 s after the last progress with three members. A successor counts from the same moment.
After 3 s the two members already end rounds, so that no follower runs out of proof. For that a new primary commits the entries that it inherited, which the old one had written too.

Such a double fault now stops writes for 6 s, where it took one. Nodes that refuse connections were at first not waited for, so a restart of two hosts still cost the disk.
They are now, since a machine that refuses is up, and its node is likely to be back soon. A member that is stopped while it has no replacement therefore takes its whole 2 s to leave.

Followers whose fsyncs took over a second were also ruled out at once, which the tester of the core showed. So was a joiner that was stopped while it joined.
Both now get the same 6 s, as `TestS12AStallOfTheFollowersDisksCostsNoDisk` and `TestS12AJoinerThatIsStoppedCostsNoDisk` check.

Followers that were still catching up from the tree were given up after 2.5 s, which the tester of the core saw in the code. They get the 6 s too (`TestS12FollowersThatAreCatchingUpCostNoDisk`).

A fault of over 10 s must end with two disks. In one run the other nodes are destroyed, and P5 promises the two that are left a write within 10 s. In another they are only cut off, for a little longer.
The two see the same in both, so they confirm that write in the second too. P1 still holds, since both are then the whole sync set. `status` says that the shard waits for a third host, and then that it has two members.

The wait must also end early enough for what follows it. A silent member is dropped at 3 s, so that is a commit and the client's next attempt. For a member that still answers, it is first a swap, which may need an election in the control store.
None of those has a bound, so any wait leaves some faults of under 10 s that cost the disk. A longer one trades them for failovers that miss their 10 s. What is left is a fault of 6 to 10 s.

The control store could be the third disk meanwhile, since P5 needs it anyway. That would put every write of such a shard into etcd, whose quota and speed all failovers depend on. It was not built.

A second reader checked this argument. It holds for nodes that are out of reach for over 10 s, as long as only nodes store writes. It does not cover a third node that answers but takes one to two seconds to sync: keeping it would slow writes and refuse none, so dropping it is a choice. Nor is the 6 s forced, and on three hosts there is no wait at all, even for a restart of a second.

`TestS12AShortLossOfTwoHostsCostsNoDisk` shows it, with `TestS12ARestartOfTwoHostsCostsNoDisk` and `TestS12ReadsGoOnWhileWritesWaitForAThirdDisk`.
`TestS12ALossOfTwoHostsForUnderTenSecondsCostsNoDisk` and `TestS12ARepeatIsNotConfirmedOnTwoDisks` check the final rule.
