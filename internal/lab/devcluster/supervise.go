package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 10 * time.Second
	// steadyRun is how long a node must live for its next restart to be quick.
	steadyRun = 30 * time.Second
)

// Machine describes the nodes that one machine adds to a cluster.
type Machine struct {
	Binary string // Default: this executable.
	Dir    string
	Nodes  int
	Host   string
	Name   string // Node i is named Name-i. Default: Host.
	// DefaultHost says that Host is only the host name. The nodes then find their machine themselves.
	DefaultHost bool
	// SeparateHosts counts each node as a host, so that a sync set may lie
	// wholly on this machine. That lets a cluster start on fewer than three machines, and gains no speed.
	// It is off because one machine's loss could then lose confirmed writes. Turn it on only for trials.
	// See journal/enough-disks.md.
	SeparateHosts bool
	Region        shard.Region
	Zone          shard.Zone
	Bind          string // The address to listen on.
	Advertise     string // The address that others use. Default: Bind.
	BasePort      int    // Ports are laid out as in a Cluster.
	Control       []string
	Memory        int64
	WAN           string
	RESPReadOnly  bool
	EraseWithin   time.Duration
	KeepLog       time.Duration
	Credentials   string // The nodes' folder. Empty is allowed only on loopback.
}

func (m Machine) nodeName(i int) string { return fmt.Sprintf("%s-%d", cmp.Or(m.Name, m.Host), i) }

// supervised returns node i, which has yet to start.
func (m Machine) supervised(ports portRange, i int) *Node {
	id := m.nodeName(i)
	if m.SeparateHosts {
		m.Host = id
	} else if m.DefaultHost {
		m.Host = ""
	}
	return m.node(id, ports, i)
}

// Supervise runs the machine's nodes until ctx ends, and restarts any that dies.
func Supervise(ctx context.Context, m Machine, log *slog.Logger) (err error) {
	if m.Binary, m.Dir, err = absolute(m.Binary, m.Dir); err != nil {
		return err
	}
	ports := portRange{m.BasePort, m.Nodes}
	c := &Cluster{}
	defer c.Dismiss()
	if err := m.check(ports); err != nil {
		return err
	}
	given, err := auth.LoadServer(m.Credentials, auth.Node, m.Advertise, hostPort(m.Bind, m.BasePort))
	if err != nil {
		return err
	}
	m.Credentials = given.Dir()
	if err := patiently(ctx, func() error { return c.lockDir(m.Dir) }); err != nil {
		return err
	}
	if err := patiently(ctx, func() error { return ports.probe(m.Bind, 0) }); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(m.Dir, 0o750), c.lockDir(m.Dir)); err != nil {
		return err
	}
	for i := range m.Nodes {
		n := m.supervised(ports, i)
		if err := n.Restart(); err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	log.Info("nodes started", "count", m.Nodes, "first", c.Addr(), "dir", m.Dir)
	var wg sync.WaitGroup
	for _, n := range c.Nodes {
		wg.Go(func() { n.keepRunning(ctx, log) })
	}
	wg.Wait()
	return nil
}

func (m Machine) check(ports portRange) error {
	if m.Nodes < 1 || m.BasePort < 1 {
		return errors.New("--nodes and --base-port must be at least 1")
	}
	// Earlier releases have made folders after a --host such as rack/machine.
	if name := m.nodeName(0); !filepath.IsLocal(name) || m.Name != "" && name != filepath.Base(name) {
		return fmt.Errorf("the node %q needs a folder of that name; give a --name with no slash", name)
	}
	if advertised, err := auth.ParseAdvertised(m.Advertise); err != nil {
		return err
	} else if advertised.Ports != nil && m.Nodes > 1 {
		return fmt.Errorf("%d nodes cannot share the port in --advertise %s; give only the host, and map each port to the same number", m.Nodes, m.Advertise)
	}
	if m.WAN != "" {
		if _, err := ReadDistances(m.WAN); err != nil {
			return err
		}
	}
	if dev, _ := readSettings(m.Dir); dev != nil {
		return fmt.Errorf("%s belongs to a cluster of \"cascade dev\"; choose another folder", m.Dir)
	}
	first := placement.Node{ID: shard.NodeID(m.nodeName(0)), Region: m.Region, Host: m.Host, Addr: m.Bind}
	return errors.Join(first.Check(), ports.check())
}

func (p *Process) keepRunning(ctx context.Context, log *slog.Logger) {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		began := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-p.Exited():
		}
		if time.Since(began) > steadyRun {
			delay = minRestartDelay
		}
		tail := p.LogTail()
		log.Warn("node ended", "node", p.Name, "outcome", p.Outcome(), "last_line", tail[strings.LastIndexByte(tail, '\n')+1:], "restart_in", delay, "log", p.Log)
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		if err := p.Restart(); err != nil {
			log.Error("node did not start", "node", p.Name, "error", err)
		}
	}
}

// ShortErasureVariable names the environment variable that lets a node take an --erase-within of seconds, so that
// a test sees purges soon. It is off because the replies to writes outlast such a setting. Set it only in tests.
// See journal/bugs/short-erasure-keeps-replies.md.
const ShortErasureVariable = "CASCADE_TEST_SHORT_ERASURE"
