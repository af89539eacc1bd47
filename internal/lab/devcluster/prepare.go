package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/net/wan"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A cluster that was just killed needs a moment to let go of its folder and ports.
const (
	releaseWait = time.Second
	releasePoll = 25 * time.Millisecond
)

// prepare settles the cluster's settings, and takes its folder and its ports. It
// writes only after every check has passed.
func (c *Cluster) prepare(ctx context.Context, o Options) (s settings, err error) {
	c.Dir = o.Dir
	var distances placement.Distances
	var profile []byte
	if o.WAN != "" {
		if distances, err = ReadDistances(o.WAN); err != nil {
			return s, err
		}
		if profile, err = os.ReadFile(o.WAN); err != nil {
			return s, err
		}
	}
	if err := patiently(ctx, func() error { return c.lockDir(o.Dir) }); err != nil {
		return s, err
	}
	if s, err = c.settle(o, distances); err != nil {
		return s, err
	}
	if err := c.takePorts(ctx, o, &s); err != nil {
		return s, err
	}
	spare := portRange{s.BasePort, s.Spec.Nodes}.gatewayPorts(s.Controls, o.gateways(s))
	if err := patiently(ctx, func() error { return probePorts(loopback, spare) }); err != nil {
		return s, err
	}

	if err := errors.Join(os.MkdirAll(o.Dir, 0o750), c.lockDir(o.Dir)); err != nil {
		return s, err
	}
	if profile != nil {
		if err := writeFile(filepath.Join(o.Dir, wanFile), profile); err != nil {
			return s, err
		}
	}
	if s.Secure = s.Secure || o.Secure; s.Secure {
		if err := c.secure(o.Dir); err != nil {
			return s, err
		}
	}
	s.Dir, s.Inode = o.Dir, inode(o.Dir)
	return s, writeJSON(filepath.Join(o.Dir, settingsFile), s)
}

// settle combines the options with what the folder holds.
func (c *Cluster) settle(o Options, distances placement.Distances) (settings, error) {
	stored, err := readSettings(o.Dir)
	if err != nil {
		return settings{}, err
	}
	if stored == nil {
		s := newSettings(o, distances)
		return s, s.check()
	}
	s, err := stored.resume(o, distances)
	if err != nil {
		return s, err
	}
	c.Resumed, c.Copied = true, s.Inode != inode(o.Dir)
	if c.Copied && s.Dir != o.Dir {
		// The two share a cluster id, and the copy knows the original's addresses.
		original, err := lock(s.Dir)
		if errors.Is(err, errInUse) {
			return s, fmt.Errorf("%s is a copy of the cluster in %s, which is still running; stop that one first", o.Dir, s.Dir)
		}
		_ = original.Close()
	}
	return s, s.check()
}

func (c *Cluster) takePorts(ctx context.Context, o Options, s *settings) (err error) {
	ports := portRange{s.BasePort, s.Spec.Nodes + o.Spares}
	take := func() error { return ports.probe(loopback, s.Controls) }
	switch {
	case s.BasePort == 0:
		s.BasePort, c.ports, err = claimFree(ports.nodes, s.Controls)
		return err
	case o.BasePort == 0 && o.DefaultPort == 0:
		c.ports = stoppedClusters.take(s.BasePort)
		take = func() (err error) {
			c.ports, err = ports.claim(c.ports, s.Controls)
			return err
		}
	}
	return patiently(ctx, take)
}

// patiently repeats try until it succeeds or releaseWait has passed.
func patiently(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, releaseWait)
	defer cancel()
	for {
		err := try()
		if err == nil || clock.Sleep(ctx, releasePoll) != nil {
			return err
		}
	}
}

// lockDir takes the folder's lock, if the folder exists.
func (c *Cluster) lockDir(dir string) (err error) {
	if c.lock != nil {
		return nil
	}
	if c.lock, err = lock(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

var errInUse = errors.New("is in use by a running cluster or node")

// lock locks the folder itself, so that taking the lock writes nothing.
func lock(dir string) (*os.File, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = f.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s %w", dir, errInUse)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}

func inode(path string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat) // A missing folder has inode zero.
	return stat.Ino
}

// ReadDistances returns the round trips in a WAN profile.
func ReadDistances(path string) (placement.Distances, error) {
	profile, err := wan.Load(path)
	if err != nil {
		return placement.Distances{}, err
	}
	return profile.Distances(), nil
}
