# A short silence gave up the third disk

Status: open.

The tester of admitted limits put a secondary and all followers out of reach for two seconds, and then destroyed the other two members. The writes of those seconds had been confirmed on two disks, and were lost.

A search for a recruit failed after 300 ms without an answer, and two members then committed at once, although P5 allows 10 s.

If the absent nodes are on two hosts or more, and one of them is only silent, writes now wait until 6 s after the last progress with three members. A successor counts from the same moment.
After 3 s the two members already end rounds, so that no follower runs out of proof. For that a new primary commits the entries that it inherited, which the old one had written too.

Such a double fault now stops writes for 6 s, where it took one. Nodes that refuse connections are not waited for, since they do not run.

A fault of over 10 s must end with two disks. P5 promises writes within that time to any two nodes with a copy, and those cannot tell silent nodes from destroyed ones.
That does not force two cases which are left: a silence of 6 to 10 s, and nodes that are stopped for a moment, as in a restart, and so refuse connections.

`TestS12AShortLossOfTwoHostsCostsNoDisk` shows it, with `TestS12ReadsGoOnWhileWritesWaitForAThirdDisk`.
`TestS12ALossOfTwoHostsForUnderTenSecondsCostsNoDisk` shows the two cases, and is expected to fail.
