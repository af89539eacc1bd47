//go:build faults

package node_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// smallDisks is a cluster whose logs keep little, so that a node which is away needs snapshots.
type smallDisks struct {
	*devcluster.Cluster
	t      *testing.T
	client *cascade.Client
	router *route.Router
}

func startSmallDisks(t *testing.T, nodes, shards int) *smallDisks {
	return startWithSmallDisks(t, devcluster.Options{Nodes: nodes, Shards: shards, Memory: 64 << 20, Faults: true})
}

func startWithSmallDisks(t *testing.T, o devcluster.Options) *smallDisks {
	t.Parallel()
	s := &smallDisks{t: t, Cluster: devclustertest.Start(t, o)}
	var err error
	s.client, err = cascade.Dial(t.Context(), s.Addr(), cascade.Options{})
	noError(t, err)
	t.Cleanup(func() { _ = s.client.Close() })
	s.router, err = route.Dial(t.Context(), s.Addrs(), route.Options{})
	noError(t, err)
	t.Cleanup(s.router.Close)
	for _, n := range s.Nodes {
		noError(t, n.SetFaults(fault.Rules{DiskBytes: 400 << 20}))
	}
	return s
}

func (s *smallDisks) store(mebibytes int) {
	value := make([]byte, 256<<10)
	for i := 0; i < 4*mebibytes; {
		rand.Read(value)
		if _, err := s.client.Put(s.t.Context(), fmt.Sprint(i), value); err == nil {
			i++
		} else if !errors.Is(err, cascade.ErrOverloaded) {
			s.t.Fatal(err)
		}
	}
}

// await returns a node's status once one of its copies has a problem with these words.
func (s *smallDisks) await(n *devcluster.Node, words string) (status *wire.NodeStatus, problem string) {
	s.t.Helper()
	awaitDisk(s.t, n.Name+" says "+words, func() bool {
		status = survey.Ask(s.t.Context(), s.router, []shard.NodeID{n.ID}).Status[n.ID]
		return status != nil && slices.ContainsFunc(status.Copies, func(c wire.CopyStatus) bool {
			problem = c.Problem
			return strings.Contains(problem, words)
		})
	})
	return status, problem
}

func (s *smallDisks) lastFollower() *devcluster.Node {
	config := survey.Shard(s.t.Context(), s.router, 0).Config(0)
	followers := slices.DeleteFunc(slices.Clone(s.router.Layout().Holders(0)), func(id shard.NodeID) bool { _, member := config.Listed(id); return member })
	return s.Node(followers[len(followers)-1])
}

// One after another, each of these fetches would wait out the silence by itself, for minutes in all.
func TestTheFetchesFromASilentDonorEndTogether(t *testing.T) {
	s := startSmallDisks(t, 5, 128)
	s.store(80)
	node := s.lastFollower()
	node.Kill()
	noError(t, errors.Join(os.RemoveAll(node.Dir), node.SetFaults(fault.Rules{DiskDelay: 20 * time.Millisecond}), node.Restart()))
	_, problem := s.await(node, "snapshot from ")
	donor := s.Node(shard.NodeID(problem[strings.LastIndexByte(problem, ' ')+1:]))
	donor.Pause()
	defer donor.Kill()
	noError(t, node.SetFaults(fault.Rules{}))
	awaitDisk(t, "every copy serves", func() bool {
		status := survey.Ask(t.Context(), s.router, []shard.NodeID{node.ID}).Status[node.ID]
		return status != nil && !slices.ContainsFunc(status.Copies, func(c wire.CopyStatus) bool { return !c.Serving })
	})
}

func TestAFullFollowerGetsTheDeletesThatWouldFreeIt(t *testing.T) {
	const data = 64
	s := startSmallDisks(t, 4, 1)
	node := s.lastFollower()
	noError(t, node.SetFaults(fault.Rules{DiskBytes: data << 20 * 3 / 4}))
	s.store(data)
	awaitDisk(t, "the follower is full and stale", func() bool {
		status, _ := s.await(node, "")
		return status.Disk.Space != wire.Ample && !status.Copies[0].Serving
	})
	for i := range 4 * data {
		_, err := s.client.Delete(t.Context(), fmt.Sprint(i))
		noError(t, err)
	}
	_, err := s.client.Put(t.Context(), "after", nil)
	noError(t, err)
	for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		status, problem := s.await(node, "")
		if item, err := s.client.Get(t.Context(), "after", cascade.Local(node.ID)); err == nil && item.Exists() && status.Disk.Space == wire.Ample {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("no key is left, but its disk is %+v, and %s", status.Disk, problem)
		}
	}
}

func TestAFullFollowerOfManyShardsGivesItsSpaceBack(t *testing.T) {
	const data, kept = 90, 5
	s := startWithSmallDisks(t, devcluster.Options{Nodes: 4, Shards: 16, Faults: true}) // With more memory, level 0 grows larger.
	node := s.lastFollower()
	noError(t, node.SetFaults(fault.Rules{DiskBytes: 64 << 20}))
	s.store(data)
	stale := func(c wire.CopyStatus) bool { return !c.Serving }
	awaitDisk(t, "the follower is full and stale", func() bool {
		status, _ := s.await(node, "")
		return status.Disk.Space != wire.Ample && slices.ContainsFunc(status.Copies, stale)
	})
	for i := 4 * kept; i < 4*data; i++ {
		_, err := s.client.Delete(t.Context(), fmt.Sprint(i))
		noError(t, err)
	}
	for deadline := time.Now().Add(40 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if status, problem := s.await(node, ""); !slices.ContainsFunc(status.Copies, stale) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("few keys are left, but its disk is %+v, and %s", status.Disk, problem)
		}
	}
}

// Another program takes the last byte, and then gives back so little that the disk is still exhausted.
func TestAFollowerFeedsAgainOnALittleRoom(t *testing.T) {
	s := startSmallDisks(t, 4, 1)
	node := s.lastFollower()
	other, err := os.Create(filepath.Join(node.Dir, "other"))
	noError(t, err)
	_, err = io.CopyN(other, rand.Reader, 64<<20)
	noError(t, errors.Join(err, other.Close(), node.SetFaults(fault.Rules{DiskBytes: 32 << 20})))
	awaitDisk(t, "the follower has no room", func() bool {
		status, _ := s.await(node, "")
		return status.Disk.Space == wire.Exhausted
	})
	_, err = s.client.Put(t.Context(), "small", nil)
	noError(t, err)
	awaitDisk(t, "the follower is stale", func() bool {
		_, err := s.client.Get(t.Context(), "small", cascade.Local(node.ID))
		return err != nil
	})
	_ = os.Remove(filepath.Join(node.Dir, volume.ReserveName)) // The node would gain room by that.
	noError(t, node.SetFaults(fault.Rules{DiskBytes: fault.UsedBytes(node.Dir) + 3<<20}))
	awaitDisk(t, "the follower has the put", func() bool {
		item, err := s.client.Get(t.Context(), "small", cascade.Local(node.ID))
		return err == nil && item.Exists()
	})
}

func TestASnapshotTakesTheRoomOfTheOldCopyIfItFitsOnlyThere(t *testing.T) {
	const data = 112
	s := startSmallDisks(t, 4, 1)
	node := s.lastFollower()
	s.store(data)
	s.awaitSameValue(node, fmt.Sprint(4*data-1))
	node.Terminate()
	s.store(data)
	noError(t, errors.Join(node.SetFaults(diskWithRoomFor(node, data+data/2)), node.Restart()))
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) { // It takes four downloads.
		if status, problem := s.await(node, ""); status.Copies[0].Serving {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the data fits on its disk, but", problem)
		}
	}
	s.awaitSameValue(node, fmt.Sprint(4*data-1))
	s.awaitSameValue(node, "0")

	node.Kill()
	own, err := folder.Open(node.Dir, vfs.Default, node.ID)
	noError(t, err)
	defer own.Close()
	if own.Standing().First != 0 {
		t.Error("its folder says that it has never freed a copy, so a rebuild would have taken the empty one for intact")
	}
}

// diskWithRoomFor sizes a stopped node's disk to hold so many mebibytes of rows. Its log and an
// unfinished compaction do not count as used, since the node frees those.
func diskWithRoomFor(node *devcluster.Node, mebibytes int64) fault.Rules {
	used := func(part string) int64 { return fault.UsedBytes(filepath.Join(node.Dir, part)) }
	return fault.Rules{DiskBytes: used("") - used("log") - used("state") + mebibytes<<20}
}

func (s *smallDisks) awaitSameValue(node *devcluster.Node, key string) {
	other := s.Nodes[(slices.Index(s.Nodes, node)+1)%len(s.Nodes)]
	awaitDisk(s.t, "the follower has the others' value of "+key, func() bool {
		want, err := s.client.Get(s.t.Context(), key, cascade.Local(other.ID))
		got, localErr := s.client.Get(s.t.Context(), key, cascade.Local(node.ID))
		return err == nil && localErr == nil && got.Exists() && slices.Equal(got.Value, want.Value)
	})
}

func TestASnapshotThatDoesNotFitWaitsForRoom(t *testing.T) {
	const data = 112
	s := startSmallDisks(t, 4, 1)
	node := s.lastFollower()
	s.store(data / 4)
	node.Terminate()
	s.store(data)
	noError(t, errors.Join(node.SetFaults(diskWithRoomFor(node, data/4+data/2)), node.Restart()))
	status, problem := s.await(node, "did not fit")
	awaitDisk(t, "it stops fetching", func() bool {
		before := status.Counts.TreeBytes
		time.Sleep(3 * time.Second) // Longer than the first rest.
		status, problem = s.await(node, "")
		return status.Counts.TreeBytes == before
	})
	if held := status.Copies[0]; held.Serving || held.Last.Position == 0 || problem == "" {
		t.Errorf("the shard cannot fit, so the old copy should stay and say why, but it is %+v", held)
	}
	noError(t, node.SetFaults(fault.Rules{}))
	devclustertest.WaitReady(t, s.Cluster)
}

func TestAFollowerNeedsRoomOnlyForWhatHasChanged(t *testing.T) {
	const data, changed = 112, 14
	s := startSmallDisks(t, 4, 1)
	node := s.lastFollower()
	s.store(data)
	awaitDisk(t, "the follower has the data", func() bool {
		item, err := s.client.Get(t.Context(), fmt.Sprint(4*data-1), cascade.Local(node.ID))
		return err == nil && item.Exists()
	})
	node.Terminate()
	for range 4 { // More than the logs keep.
		s.store(changed)
	}
	noError(t, errors.Join(node.SetFaults(fault.Rules{DiskBytes: fault.UsedBytes(node.Dir) + data<<20/2}), node.Restart()))
	awaitDisk(t, "the follower is taking a snapshot", func() bool {
		status, _ := s.await(node, "")
		return status.Counts.TreeBytes > data<<20/4
	})
	awaitDisk(t, "the follower serves", func() bool {
		status, _ := s.await(node, "")
		return status.Copies[0].Serving
	})
	for _, key := range []string{"0", fmt.Sprint(4*data - 1)} { // One has changed, and one has not.
		s.awaitSameValue(node, key)
	}
}
