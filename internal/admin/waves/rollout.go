package waves

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Rollout is how far one rolling restart has come. The zero value has not begun.
type Rollout struct {
	Cluster shard.ClusterID `json:"cluster"`
	// Boots has each node's run when it was first seen. One that is in another has restarted.
	Boots map[shard.NodeID]shard.BootID `json:"boots"`
	Wave  []shard.NodeID                `json:"wave"` // The nodes of the last that was given out.
}

// Load reads a cluster's rollout from a file, or begins one if there is no such file.
func Load(path string, cluster shard.ClusterID) (*Rollout, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 { // As from mktemp.
		return &Rollout{Cluster: cluster}, nil
	} else if err != nil {
		return nil, err
	}
	r := new(Rollout)
	if json.Unmarshal(text, r) != nil || r.Cluster != cluster || r.Boots == nil {
		return nil, fmt.Errorf("%s is not the record of a restart of this cluster; name a new file", path)
	}
	return r, nil
}

// Save must succeed before anybody acts on a wave.
func (r *Rollout) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, text)
}

// Advance returns the waves of hosts that are left, or none at the end. Only the first is safe, since roles
// move as it stops. An error says what the cluster must first get over.
func (r *Rollout) Advance(s *survey.Survey) ([][]string, error) {
	p := newPlanner(s)
	if late := p.lacking(r.Wave); late != nil {
		return nil, fmt.Errorf("the last wave is not back, for lack of %s", survey.Named("node", late))
	}
	if err := checkWhole(s); err != nil {
		return nil, err
	}
	waves, held := p.plan(r.hostsLeft(s))
	var all []shard.NodeID
	for _, n := range s.Layout.Nodes {
		all = append(all, n.ID)
	}
	if waves == nil {
		if missing := p.lacking(all); missing != nil || len(held) > 0 {
			return nil, fmt.Errorf("%d hosts are left, and the restart cannot end without %s", len(held), survey.Named("node", slices.DeleteFunc(all, func(n shard.NodeID) bool { return !p.absent[n] })))
		}
		r.Wave = nil
		return nil, nil
	}
	if err := p.checkReserve(waves[0]); err != nil {
		return nil, err
	}
	r.Wave = slices.DeleteFunc(all, func(n shard.NodeID) bool {
		_, stops := slices.BinarySearch(waves[0], s.Layout.HostOf(n))
		return !stops || s.Status[n] == nil
	})
	return waves, nil
}

// lacking returns those of some nodes that do not serve, unless an operator has retired them.
func (p *planner) lacking(nodes []shard.NodeID) (missing []shard.NodeID) {
	for _, node := range nodes {
		if state := p.Layout.States[node]; p.absent[node] && (state == "" || state == placement.Dead) {
			missing = append(missing, node)
		}
	}
	return missing
}

// hostsLeft returns those with a node that has not restarted. Any of the last wave may be about to, so no other joins them.
func (r *Rollout) hostsLeft(s *survey.Survey) map[string]bool {
	if r.Boots == nil {
		r.Boots = map[shard.NodeID]shard.BootID{}
	}
	all, told := map[string]bool{}, map[string]bool{}
	for node, status := range s.Status {
		if r.Boots[node] == 0 {
			r.Boots[node] = status.Boot
		}
		if host := s.Layout.HostOf(node); r.Boots[node] == status.Boot {
			if all[host] = true; slices.Contains(r.Wave, node) {
				told[host] = true
			}
		}
	}
	if len(told) > 0 {
		return told
	}
	return all
}

// checkWhole returns why some sync set could not give up a member now.
func checkWhole(s *survey.Survey) error {
	for _, p := range s.Problems() {
		if p.Alert == survey.ShardsUnwritable || p.Alert == survey.SyncSetShort || p.Alert == survey.ControlStoreUnusable {
			return fmt.Errorf("%s: %s", p.Where(), p.What)
		}
	}
	for id := range shard.ID(s.Layout.Shards()) {
		if s.Layout.Guests(id) != nil {
			return fmt.Errorf(`shard %d is moving; "cascade rebalance pause" starts no more moves`, id)
		}
		for _, member := range s.Config(id).Members {
			if status := s.Status[member.Node]; status == nil || status.Leaving || status.Boot != member.Boot {
				return fmt.Errorf("shard %d has yet to replace its member %s", id, member.Node)
			}
		}
	}
	return nil
}
