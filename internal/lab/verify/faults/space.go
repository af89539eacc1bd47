package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	client "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	// smallDisk is the room that each node gets beyond what it has used.
	smallDisk   = 128 << 20
	fillerBytes = 256 << 10
	// refusedFor is how long a write must be refused before the disks count as full.
	refusedFor = 1500 * time.Millisecond
)

// fullDisk takes all the room from one node, as another program or a quota would.
func (n *nemesis) fullDisk() {
	node := n.victim()
	defer n.begin("fill the disk of %s", n.name(node))()
	defer n.impose(node, fault.Rules{DiskFull: true})()
	n.expect("status names a full disk", n.within(failoverLimit, func() error { return n.reported("the disk is full") }))
	n.write("writes go on beside a full disk")
	n.hold(0, time.Second)
	n.expect("a node with a full disk keeps running", n.cluster.Crashes())
}

// reported requires `cascade status` to have a problem with these words.
func (n *nemesis) reported(words string) error {
	problems := n.ask().Problems()
	for _, p := range problems {
		if strings.Contains(p.What, words) {
			return nil
		}
	}
	return fmt.Errorf("it reports %+v", problems)
}

// allDisksFull fills every node's disk with writes. It then takes what is left of them, as
// another program would, and gets the space back with deletes alone.
func (n *nemesis) allDisksFull() {
	defer n.begin("fill every disk with writes, then take the rest, then delete")()
	defer n.unclaim("every disk is full")()
	defer n.imposeAll(n.cluster.Nodes, fault.Rules{})
	n.leaveRoom(smallDisk)
	keys, err := n.fillDisks()
	if !n.expect("writes are refused before the disks run out", errors.Join(err, n.cluster.Crashes())) {
		return
	}
	n.expect("status says that only deletes are taken", n.within(failoverLimit, func() error { return n.reported("only deletes") }))
	n.leaveRoom(0)
	node := n.primary()
	node.Kill()
	n.restart(node.Process)
	if !n.awaitHealth() {
		return
	}
	n.expect("every node of a full cluster answers a read at age zero", n.readEverywhere(keys[0]))
	n.expect("a full cluster takes deletes", n.deleteAll(keys))
	n.expect(fmt.Sprintf("deletes bring the space and the writes back within %v", healLimit), n.within(healLimit, func() error {
		if sum := n.ask().Summarise(); n.reported("full") == nil {
			return fmt.Errorf("status reports %+v", sum.Problems)
		}
		return nil
	}))
	n.write("writes resume after deletes")
}

// leaveRoom sizes each node's disk so that this much of it is free.
func (n *nemesis) leaveRoom(bytes int64) {
	for _, node := range n.cluster.Nodes {
		n.impose(node, fault.Rules{DiskBytes: fault.UsedBytes(node.Dir) + bytes})
	}
	n.awaitRules()
}

// fillDisks writes values that do not compress until they are refused, and returns their keys.
func (n *nemesis) fillDisks() (keys []string, err error) {
	value, storedAt := make([]byte, fillerBytes), time.Now()
	for len(keys)*fillerBytes < smallDisk {
		key := fmt.Sprint("filler-", len(keys))
		rand.Read(value)
		ctx, cancel := context.WithTimeout(n.ctx, refusedFor)
		_, err = n.recorder.Client().Put(ctx, key, value)
		cancel()
		full := errors.Is(err, client.ErrOverloaded) && strings.Contains(err.Error(), "is full")
		switch waited := time.Since(storedAt); {
		case err == nil:
			keys, storedAt = append(keys, key), time.Now()
		case full && waited >= refusedFor && len(keys) > 0:
			return append(keys, key), nil
		case waited > failoverLimit || !workload.Sleep(n.ctx, pollPause):
			return nil, err
		}
	}
	return nil, errors.New("more was written than the disks hold")
}

func (n *nemesis) readEverywhere(key string) (err error) {
	for _, node := range n.cluster.Nodes {
		err = errors.Join(err, n.readOn(node, key))
	}
	return err
}

func (n *nemesis) readOn(node *devcluster.Node, key string) error {
	item, err := n.recorder.Client().Get(n.ctx, key, client.MaxAge(0), client.Local(node.ID))
	if err == nil && len(item.Value) != fillerBytes {
		return fmt.Errorf("%s has %d bytes of %s", node.ID, len(item.Value), key)
	}
	return err
}

func (n *nemesis) deleteAll(keys []string) error {
	for _, key := range keys {
		if _, err := n.recorder.Client().Delete(n.ctx, key); err != nil {
			return err
		}
	}
	return nil
}
