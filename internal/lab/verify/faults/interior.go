package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Targets for the followers beneath a stalled node.
const (
	stallFor       = 10 * time.Second
	stallLagLimit  = time.Second
	stallByteLimit = 1.2 // Times what a healthy follower receives.
)

// subtree splits a shard's other followers by whether they are beneath root.
type subtree struct {
	root           *devcluster.Node
	below, outside []*devcluster.Node
}

// largestSubtree leaves at least one follower outside, to compare with.
func (n *nemesis) largestSubtree(s *survey.Survey) (largest subtree) {
	followers := slices.DeleteFunc(n.others(n.members...), func(node *devcluster.Node) bool {
		return s.Copy(node.ID, n.shard) == nil
	})
	for _, root := range followers {
		t := subtree{root: root}
		for _, node := range followers {
			ancestor := n.parent(s, node.ID)
			for hops := 0; ancestor != "" && ancestor != root.ID && hops < len(followers); hops++ {
				ancestor = n.parent(s, ancestor)
			}
			if ancestor == root.ID {
				t.below = append(t.below, node)
			} else if node != root {
				t.outside = append(t.outside, node)
			}
		}
		if len(t.below) > len(largest.below) && len(t.outside) > 0 {
			largest = t
		}
	}
	return largest
}

func (n *nemesis) parent(s *survey.Survey, node shard.NodeID) shard.NodeID {
	if c := s.Copy(node, n.shard); c != nil {
		return c.Parent
	}
	return ""
}

func (n *nemesis) stalledInterior() {
	before := n.ask()
	t := n.largestSubtree(before)
	if t.root == nil {
		n.expect("the tree has an interior follower", errors.New("none has a child; use more nodes"))
		return
	}
	defer n.begin("pause %s, with %d followers beneath it", t.root.ID, len(t.below))()
	t.root.Pause()
	defer t.root.Resume()
	n.expectInTime(fmt.Sprintf("followers beneath a stalled node refuse no read, and lag at most %v", stallLagLimit), n.keepUp(t.below))

	after := n.ask(t.root)
	if len(before.Silent)+len(after.Silent) > 0 {
		n.expectInTime("the other nodes answer", fmt.Errorf("silent: %v %v", before.Silent, after.Silent))
		return
	}
	received := func(node *devcluster.Node) uint64 {
		return after.Status[node.ID].Counts.TreeBytes - before.Status[node.ID].Counts.TreeBytes
	}
	healthy := received(t.outside[0])
	for _, node := range t.outside {
		healthy = min(healthy, received(node))
	}
	var moved, reinstalled, flooded error
	for _, node := range t.below {
		was, is := n.parent(before, node.ID), n.parent(after, node.ID)
		if was != t.root.ID && is != was {
			moved = errors.Join(moved, fmt.Errorf("%s went from %s to %s", node.ID, was, is))
		}
		if after.Status[node.ID].Counts.Snapshots != before.Status[node.ID].Counts.Snapshots {
			reinstalled = errors.Join(reinstalled, fmt.Errorf("%s installed one", node.ID))
		}
		if float64(received(node)) > stallByteLimit*float64(healthy) {
			flooded = errors.Join(flooded, fmt.Errorf("%s got %d bytes, a healthy follower %d", node.ID, received(node), healthy))
		}
	}
	n.expectInTime("only the stalled node's own children move", moved)
	n.expect("no follower beneath it needs a snapshot", reinstalled)
	n.expectInTime(fmt.Sprintf("none receives over %v times the usual bytes", stallByteLimit), flooded)
}

// keepUp has each follower show one new write after another, for stallFor.
func (n *nemesis) keepUp(followers []*devcluster.Node) error {
	end := time.Now().Add(stallFor)
	var group errgroup.Group
	for _, node := range followers {
		line := n.connect(node)
		group.Go(func() error {
			defer line.Close()
			for ; time.Now().Before(end) && n.ctx.Err() == nil; n.sleep(pollPause) {
				put := n.recorder.Put(n.ctx, int(n.shard), failoverLimit)
				if err := n.failed(put); err != nil {
					return err
				}
				if err := n.shows(line, put); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	n.sleep(time.Until(end))
	return err
}

// shows requires an answer to an ordinary read, and then the put in time. A read
// that names a position may be refused while the follower lags.
func (n *nemesis) shows(line *workload.Line, put *history.Op) error {
	if err := n.failed(line.ReadBack(n.ctx, put, history.DefaultAge, answerLimit)); err != nil {
		return err
	}
	for {
		read := line.Await(n.ctx, put)
		if lag := read.End - put.End; lag > stallLagLimit {
			return fmt.Errorf("%v after the write's acknowledgement: %s", lag, n.recorder.Describe(read))
		}
		if read.Result == history.OK || !workload.Sleep(n.ctx, time.Millisecond) {
			return nil
		}
	}
}
