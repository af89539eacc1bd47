package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// maxStarting bounds the processes that are being started at one time.
const maxStarting = 8

// Cluster is a running cluster on loopback. It restarts nothing by itself.
type Cluster struct {
	Dir      string
	Spec     placement.Spec
	Nodes    []*Node // n0, n1 and so on.
	Spares   []*Node // Not yet started.
	Controls []*Process
	Gateways []*Gateway // g0, g1 and so on, in the regions of n0, n1 and so on.
	// ControlAddrs are the control members' client addresses.
	ControlAddrs []string
	// WAN is the path of the cluster's own copy of the profile, or empty.
	WAN string
	// Resumed says that Dir held the cluster already, and Copied that it last
	// ran in another folder.
	Resumed, Copied bool
	// Master holds all of a secure cluster's credentials, and Credentials are its
	// nodes', which allow everything. Both are zero in an open cluster.
	Master      auth.Master
	Credentials *auth.Credentials

	lock  *os.File
	ports claim
}

// Node is one node's process and addresses.
type Node struct {
	*Process
	ID     shard.NodeID
	Region shard.Region
	Zone   shard.Zone
	Addr   string
	RESP   string
	HTTP   string
	URL    string // HTTP with its scheme.
}

// Start starts the cluster in o.Dir, making it first if need be. It returns once
// the processes run and the cluster is founded; call WaitReady next. Ending ctx later does not stop them.
// If the options are bad or something is in use, it changes nothing on disk.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{}
	if err := c.start(ctx, o); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, o Options) (err error) {
	if o.Binary, o.Dir, err = absolute(o.Binary, o.Dir); err != nil {
		return err
	}
	s, err := c.prepare(ctx, o)
	if err != nil {
		return err
	}
	c.describe(o, s)
	var group errgroup.Group
	group.SetLimit(maxStarting)
	for _, p := range c.Controls {
		group.Go(p.Restart)
	}
	for _, n := range c.Nodes {
		group.Go(n.start)
	}
	for _, g := range c.Gateways {
		group.Go(g.start)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(c.Dir, manifestFile), c.Manifest()); err != nil || !s.Unfounded {
		return err
	}
	if err := c.Found(ctx); err != nil {
		return err
	}
	s.Unfounded = false
	return writeJSON(filepath.Join(c.Dir, settingsFile), s)
}

// Grow starts the spares, and makes them some of the Nodes.
func (c *Cluster) Grow() (err error) {
	for _, n := range c.Spares {
		c.Nodes, err = append(c.Nodes, n), errors.Join(err, n.start())
	}
	c.Spares = nil
	return err
}

// Addr returns the first node's address.
func (c *Cluster) Addr() string { return c.Nodes[0].Addr }

// Addrs returns every node's address.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

// Node returns the node with this id, or nil.
func (c *Cluster) Node(id shard.NodeID) *Node {
	for _, n := range c.Nodes {
		if n.ID == id {
			return n
		}
	}
	return nil
}

// Processes returns the control members, the nodes and the gateways, in that order.
func (c *Cluster) Processes() []*Process {
	all := append([]*Process(nil), c.Controls...)
	for _, n := range c.Nodes {
		all = append(all, n.Process)
	}
	for _, g := range c.Gateways {
		all = append(all, g.Process)
	}
	return all
}

// Crashes returns an error for each process that ended without being told to.
func (c *Cluster) Crashes() error {
	var errs []error
	for _, p := range c.Processes() {
		errs = append(errs, p.Crash())
	}
	return errors.Join(errs...)
}

// Stop terminates the gateways, the nodes and then the control members, since each may need
// the next while it drains. It leaves Dir in place, and may be called again.
func (c *Cluster) Stop() { c.stop(syscall.SIGTERM) }

// Dismiss is Stop for a supervisor that has itself been told to stop.
func (c *Cluster) Dismiss() { c.stop(Dismissal) }

func (c *Cluster) stop(sig syscall.Signal) {
	all := c.Processes()[len(c.Controls):]
	stopAll(all[len(c.Nodes):], sig)
	stopAll(all[:len(c.Nodes)], sig)
	stopAll(c.Controls, sig)
	stoppedClusters.keep(c.ports, c.Dir)
	c.ports = nil
	if c.lock != nil {
		_ = c.lock.Close()
	}
}

func stopAll(processes []*Process, sig syscall.Signal) {
	var wg sync.WaitGroup
	for _, p := range processes {
		wg.Go(func() { p.stop(sig) })
	}
	wg.Wait()
}

// absolute resolves the paths, so that an argv works from any folder.
func absolute(binary, dir string) (absBinary, absDir string, err error) {
	if dir == "" {
		return "", "", errors.New("no folder was given for the data")
	}
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return "", "", fmt.Errorf("find the cascade executable: %w", err)
		}
	}
	if absBinary, err = filepath.Abs(binary); err != nil {
		return "", "", err
	}
	absDir, err = filepath.Abs(dir)
	return absBinary, absDir, err
}
