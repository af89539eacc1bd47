package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	slowSync    = 100 * time.Millisecond
	slowForward = 2 * time.Second

	memberHold = 3 * time.Second
	treeHold   = 10 * time.Second
	regionHold = time.Minute
	staleHold  = shard.MaxAge + 2*time.Second

	regionCalm = 10 * time.Second

	regionControls = 3 // The fewest that outlive the loss of one.
)

// Fault is one kind of failure.
type Fault struct {
	Name string
	// Hold is the least time that the fault lasts. If it hits a member, it also
	// lasts until the sync sets are whole without that member.
	Hold time.Duration

	choose   func(*scene) []shard.NodeID
	strike   func(*incident) error
	regional bool          // The victims' clients go with them.
	controls int           // The fewest members that the control store needs.
	calm     time.Duration // Measured before each fault, to compare with.
}

var faults = []Fault{
	{Name: "kill-primary", Hold: memberHold, choose: (*scene).primary, strike: each((*devcluster.Process).Kill)},
	{Name: "pause-primary", Hold: memberHold, choose: (*scene).primary, strike: each((*devcluster.Process).Pause)},
	{Name: "cut-primary", Hold: memberHold, choose: (*scene).primary, strike: isolate},
	{Name: "terminate-primary", Hold: memberHold, choose: (*scene).primary, strike: each((*devcluster.Process).Terminate)},
	{Name: "slow-secondary", Hold: memberHold, choose: (*scene).secondary, strike: slowDisk},
	{Name: "slow-primary-disk", Hold: memberHold, choose: (*scene).primary, strike: slowDisk},
	{Name: "lose-region", Hold: treeHold, choose: (*scene).primaryRegion, strike: destroy, regional: true, controls: regionControls},
	{Name: "stall-interior", Hold: treeHold, choose: (*scene).interior, strike: each((*devcluster.Process).Pause)},
	{Name: "stall-head", Hold: treeHold, choose: (*scene).head, strike: each((*devcluster.Process).Pause)},
	{Name: "slow-parent", Hold: treeHold, choose: (*scene).interior, strike: slowForwarding},
	{Name: "kill-follower", Hold: time.Second, choose: (*scene).follower, strike: each((*devcluster.Process).Kill)},
	{Name: "pause-follower", Hold: staleHold, choose: (*scene).follower, strike: each((*devcluster.Process).Pause)},
	{Name: "cut-follower", Hold: staleHold, choose: (*scene).follower, strike: cut},
	{Name: "cut-region", Hold: regionHold, choose: (*scene).outlyingRegion, strike: cut, regional: true, calm: regionCalm},
}

// Names lists the faults.
func Names() []string {
	names := make([]string, len(faults))
	for i, f := range faults {
		names[i] = f.Name
	}
	return names
}

// Lookup returns the fault with this name.
func Lookup(name string) (Fault, error) {
	if i := slices.Index(Names(), name); i >= 0 {
		return faults[i], nil
	}
	return Fault{}, fmt.Errorf("there is no fault %q; choose one of %s", name, strings.Join(Names(), ", "))
}

// Fit returns a cluster's shape with what the fault needs, or says why it cannot.
func (f Fault) Fit(shape devcluster.Options) (devcluster.Options, error) {
	shape.Faults = true
	if shape.Controls == 0 {
		shape.Controls = f.controls
	}
	switch {
	case f.regional && (shape.Regions == 1 || shape.Regions == 0 && shape.WAN == ""):
		return shape, fmt.Errorf("%s needs several regions: give --regions or --wan", f.Name)
	case shape.Controls < f.controls:
		return shape, fmt.Errorf("%s needs at least %d control members, not %d", f.Name, f.controls, shape.Controls)
	case shape.Followers == devcluster.NoFollowers || shape.Nodes == shard.FullSet:
		return shape, fmt.Errorf("%s needs a cluster with followers", f.Name)
	}
	return shape, nil
}

// incident is one fault on real processes.
type incident struct {
	cluster *devcluster.Cluster
	round   int
	victims []shard.NodeID
	control *devcluster.Process // Killed with them, or nil.
}

func each(signal func(*devcluster.Process)) func(*incident) error {
	return func(in *incident) error {
		for _, id := range in.victims {
			signal(in.cluster.Node(id).Process)
		}
		return nil
	}
}

func (in *incident) impose(rules fault.Rules) (err error) {
	for _, id := range in.victims {
		err = errors.Join(err, in.cluster.Node(id).SetFaults(rules))
	}
	return err
}

func (in *incident) others() (nodes []shard.NodeID) {
	for _, n := range in.cluster.Nodes {
		if !slices.Contains(in.victims, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// cut leaves the victims in touch with each other and with clients.
func cut(in *incident) error {
	return in.impose(fault.Rules{MuteTo: in.others(), DeafTo: in.others(), NoControl: true})
}

func isolate(in *incident) error {
	return in.impose(fault.Rules{MuteTo: in.others(), DeafTo: in.others(), NoControl: true, MuteClients: true, DeafClients: true})
}

func slowDisk(in *incident) error { return in.impose(fault.Rules{DiskDelay: slowSync}) }

// slowForwarding takes turns between forwarding nothing and forwarding late.
func slowForwarding(in *incident) error {
	if in.round%2 == 0 {
		return in.impose(fault.Rules{StallLive: true})
	}
	return in.impose(fault.Rules{SendDelay: slowForward})
}

// destroy freezes the victims and one control member. A lost region closes no
// connection, so it must be noticed by its silence. Healing restarts them all.
func destroy(in *incident) error {
	in.control = in.cluster.Controls[in.round%len(in.cluster.Controls)]
	in.control.Pause()
	return each((*devcluster.Process).Pause)(in)
}

// heal undoes any fault.
func (in *incident) heal() error {
	err := in.impose(fault.Rules{})
	if in.control != nil {
		err = errors.Join(err, in.control.Restart())
	}
	for _, id := range in.victims {
		if p := in.cluster.Node(id); p.Alive() && in.control == nil {
			p.Resume()
		} else {
			err = errors.Join(err, p.Restart())
		}
	}
	return err
}
