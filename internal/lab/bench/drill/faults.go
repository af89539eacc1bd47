package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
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
	harm     func(*incident) harm.Harm
	regional bool          // The victims' clients go with them.
	zonal    bool          // It needs zones.
	controls int           // The fewest members that the control store needs. If any, one vanishes with the victims.
	calm     time.Duration // Measured before each fault, to compare with.
}

var faults = []Fault{
	{Name: "kill-primary", Hold: memberHold, choose: (*scene).primary, harm: always(harm.Kill)},
	{Name: "pause-primary", Hold: memberHold, choose: (*scene).primary, harm: always(harm.Pause)},
	{Name: "cut-primary", Hold: memberHold, choose: (*scene).primary, harm: isolate},
	{Name: "terminate-primary", Hold: memberHold, choose: (*scene).primary, harm: always(harm.Terminate)},
	{Name: "slow-secondary", Hold: memberHold, choose: (*scene).secondary, harm: always(harm.SlowDisk(slowSync))},
	{Name: "slow-primary-disk", Hold: memberHold, choose: (*scene).primary, harm: always(harm.SlowDisk(slowSync))},
	{Name: "lose-region", Hold: treeHold, choose: (*scene).primaryRegion, harm: always(harm.Vanish), regional: true, controls: regionControls},
	{Name: "lose-zone", Hold: treeHold, choose: (*scene).memberZone, harm: always(harm.Vanish), zonal: true, controls: regionControls},
	{Name: "stall-interior", Hold: treeHold, choose: (*scene).interior, harm: always(harm.Pause)},
	{Name: "stall-head", Hold: treeHold, choose: (*scene).head, harm: always(harm.Pause)},
	{Name: "slow-parent", Hold: treeHold, choose: (*scene).interior, harm: slowForwarding},
	{Name: "kill-follower", Hold: time.Second, choose: (*scene).follower, harm: always(harm.Kill)},
	{Name: "pause-follower", Hold: staleHold, choose: (*scene).follower, harm: always(harm.Pause)},
	{Name: "cut-follower", Hold: staleHold, choose: (*scene).follower, harm: cut},
	{Name: "cut-region", Hold: regionHold, choose: (*scene).outlyingRegion, harm: cut, regional: true, calm: regionCalm},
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
	case f.zonal && shape.Zones < 2:
		return shape, fmt.Errorf("%s needs several zones: give --zones", f.Name)
	case shape.Controls < f.controls:
		return shape, fmt.Errorf("%s needs at least %d control members, not %d", f.Name, f.controls, shape.Controls)
	case shape.Followers == devcluster.NoFollowers || shape.Nodes == shard.FullSet:
		return shape, fmt.Errorf("%s needs a cluster with followers", f.Name)
	}
	return shape, nil
}

// incident is one fault on real processes.
type incident struct {
	Fault
	cluster *devcluster.Cluster
	round   int
	victims []shard.NodeID
}

func (in *incident) strike() error {
	if control := in.lostControl(); control != nil {
		control.Pause()
	}
	return in.harm(in).Do(in.victimNodes()...)
}

func (in *incident) heal() (err error) {
	if control := in.lostControl(); control != nil {
		err = control.Restart()
	}
	return errors.Join(err, in.harm(in).Undo(in.victimNodes()...))
}

func (in *incident) lostControl() *devcluster.Process {
	if in.controls == 0 {
		return nil
	}
	return in.cluster.Controls[in.round%len(in.cluster.Controls)]
}

func (in *incident) victimNodes() (nodes []*devcluster.Node) {
	for _, id := range in.victims {
		nodes = append(nodes, in.cluster.Node(id))
	}
	return nodes
}

func (in *incident) others() (nodes []shard.NodeID) {
	for _, n := range in.cluster.Nodes {
		if !slices.Contains(in.victims, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

func always(h harm.Harm) func(*incident) harm.Harm { return func(*incident) harm.Harm { return h } }

// cut leaves the victims in touch with each other and with clients.
func cut(in *incident) harm.Harm { return harm.Impose(harm.Apart(in.others())) }

func isolate(in *incident) harm.Harm {
	rules := harm.Apart(in.others())
	rules.MuteClients, rules.DeafClients = true, true
	return harm.Impose(rules)
}

// slowForwarding takes turns between forwarding nothing and forwarding late.
func slowForwarding(in *incident) harm.Harm {
	if in.round%2 == 0 {
		return harm.Impose(fault.Rules{StallLive: true})
	}
	return harm.Impose(fault.Rules{SendDelay: slowForward})
}
