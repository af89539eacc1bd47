// Package strain holds only tests, behind the build tag "faults". They put real processes under overload, and make
// copies stall, diverge and rebuild. They assert what is correct and bounded, and log their speeds.
//
// go test -tags faults ./internal/lab/strain -v -run GoClient -cpus 0 -flood-for 10s
//
// These patterns choose among them.
//
//   - -run GoClient: Go clients offer five times what the nodes can take.
//   - -run RESP: a thousand Redis connections flood the primary with pipelines.
//   - -run Crowd: members are stopped for some seconds under a crowd. Two of these tests are expected to fail
//     (journal/bugs/crowd-on-scant-processors.md).
//   - -run Slow: hundreds of clients read or send large values slowly.
//   - -run Hot: one shard is flooded, while the followers' disks are slow.
//   - -run TestRebuild: wiped nodes copy their data again under load. -data-mb sets its size.
//   - -run Child, Tree, Diverged, Stall: a follower stops reading, loses its parent or has a wrong log, or the members'
//     disks stall.
package strain
