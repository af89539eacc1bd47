# Two members of a sync set were on one host

Status: fixed.

The testers of the sync set and of the operator's tools each found a way. A secondary stalled while the control store was down, and the node beside it
was proposed in its place. When the secondary came back, the joiner pushed out the third member. Or two joiners with slow disks were invited
at once, from one host. That host could then confirm writes alone, and `status` said that all was well.

Hosts were compared only when a search began. The code that added a joiner cut the last member, whoever that was, and so could also drop the only far one.
Commits counted members, and not hosts.

Every proposal now passes through `conform`, which keeps one member for each host and keeps a second region. A joiner that makes the sound members no better
is left out, even once it has been proposed. Commits count hosts. A set that is already wrong, from an older release or a changed `--host`, has one of the pair
replaced, and `status` reports it meanwhile.

A stored set that is all on one host now confirms nothing until it has recruited.

The stories in `sim/hosts_test.go` show it, with `TestStatusReportsMembersThatShareAHost`. The simulator checks the hosts of every proposal and commit.
