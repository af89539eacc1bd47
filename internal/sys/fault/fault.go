// Package fault injects faults for tests. The rules come from a local file that
// a node reads only when it is started with --faults, so nothing that arrives
// over the network can switch them on.
package fault

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// pollInterval bounds how long a change of the file goes unnoticed.
const pollInterval = 20 * time.Millisecond

// Rules are the faults in force on one node. The zero value has none.
// Durations are nanoseconds in the file.
type Rules struct {
	MuteTo       []shard.NodeID `json:"muteTo,omitempty"`       // Nothing sent to these nodes arrives.
	DeafTo       []shard.NodeID `json:"deafTo,omitempty"`       // Nothing sent by these nodes arrives.
	MuteClients  bool           `json:"muteClients,omitempty"`  // Nothing sent to clients arrives.
	DeafClients  bool           `json:"deafClients,omitempty"`  // Nothing sent by clients arrives.
	IgnoreWrites bool           `json:"ignoreWrites,omitempty"` // A primary drops the writes that come to it, and answers all else.
	NoControl    bool           `json:"noControl,omitempty"`    // The control store is out of reach.
	DiskDelay    time.Duration  `json:"diskDelay,omitempty"`    // Added to each sync.
	ReadDelay    time.Duration  `json:"readDelay,omitempty"`    // Added to each random read of the state's files, as if none were cached.
	LogReadDelay time.Duration  `json:"logReadDelay,omitempty"` // Added to each read of the log's files.
	BadFile      string         `json:"badFile,omitempty"`      // The first sector of the data folder's file of this name cannot be read.
	DiskFull     bool           `json:"diskFull,omitempty"`     // Writes fail with ENOSPC.
	DiskBytes    int64          `json:"diskBytes,omitempty"`    // The disk has this size, and holds only the node's folder.
	FailSync     bool           `json:"failSync,omitempty"`     // Syncs fail with EIO.
	SkipSync     bool           `json:"skipSync,omitempty"`     // Syncs succeed and do nothing.
	SendDelay    time.Duration  `json:"sendDelay,omitempty"`    // Added to live and bulk frames, not to pings.
	StallLive    bool           `json:"stallLive,omitempty"`    // Live and bulk frames are held; pings pass.
	UnreadLive   bool           `json:"unreadLive,omitempty"`   // Live and bulk frames are not read; pings are.
	WallOffset   time.Duration  `json:"wallOffset,omitempty"`   // Added to the wall clock.
	ClockStops   bool           `json:"clockStops,omitempty"`   // The monotonic clock leaves out a time in which the process is frozen.
	WallStops    bool           `json:"wallStops,omitempty"`    // With ClockStops, the wall clock leaves it out too.
}

// Write replaces the rules in the file at path. A reader sees the old rules or
// the new, never a mixture.
func Write(path string, rules Rules) error {
	text, err := json.Marshal(rules)
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write fault rules: %w", err)
	}
	_, err = draft.Write(append(text, '\n'))
	if err = errors.Join(err, draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		os.Remove(draft.Name())
		return fmt.Errorf("write fault rules: %w", err)
	}
	return nil
}

// Injector follows a file of rules. A nil Injector has no faults, ever.
type Injector struct {
	path    string
	text    []byte // What the file held when last read.
	current atomic.Pointer[edition]
	closing sync.Once
	stop    chan struct{}
	done    chan struct{}
}

// edition is one version of the rules.
type edition struct {
	rules    Rules
	replaced chan struct{}
}

// Watch follows the file at path until Close. A missing file means no faults.
func Watch(path string) (*Injector, error) {
	in := &Injector{path: path, stop: make(chan struct{}), done: make(chan struct{})}
	in.current.Store(&edition{replaced: make(chan struct{})})
	if err := in.load(); err != nil {
		return nil, err
	}
	go in.follow()
	return in, nil
}

func (in *Injector) follow() {
	defer close(in.done)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	failing := false
	for {
		select {
		case <-in.stop:
			in.publish(Rules{})
			return
		case <-ticker.C:
			err := in.load()
			if err != nil && !failing {
				slog.Warn("keeping the previous fault rules", "error", err)
			}
			failing = err != nil
		}
	}
}

func (in *Injector) load() error {
	text, err := os.ReadFile(in.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("read fault rules: %w", err)
	}
	if bytes.Equal(text, in.text) {
		return nil
	}
	var rules Rules
	if len(text) > 0 {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&rules); err != nil {
			return fmt.Errorf("fault rules in %s: %w", in.path, err)
		}
	}
	in.text = text
	in.publish(rules)
	in.acknowledge()
	return nil
}

func (in *Injector) publish(rules Rules) {
	clock.StopInPauses(rules.ClockStops, rules.WallStops)
	close(in.current.Swap(&edition{rules: rules, replaced: make(chan struct{})}).replaced)
}

// Rules returns the rules in force, without locking. The caller must not change
// their slices.
func (in *Injector) Rules() Rules {
	if in == nil {
		return Rules{}
	}
	return in.current.Load().rules
}

// Changed returns a channel that is closed at the next change. Take it before
// reading Rules, and take a new one after each change.
func (in *Injector) Changed() <-chan struct{} {
	if in == nil {
		return nil
	}
	return in.current.Load().replaced
}

// Close stops following the file and lifts every fault.
func (in *Injector) Close() error {
	if in != nil {
		in.closing.Do(func() { close(in.stop) })
		<-in.done
	}
	return nil
}
