package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// noteHomes comes after the last row has been read. Homes are only ever added, so these cover every row.
func (c *Cluster) noteHomes(ctx context.Context, m *Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, route.MaxWriteTimeout)
	defer cancel()
	s := survey.UnderNewest(ctx, c.router, survey.All)
	for ; len(s.Status) == 0; s = survey.UnderNewest(ctx, c.router, survey.All) {
		if err := clock.Sleep(ctx, retryPause); err != nil {
			return fmt.Errorf("no node tells the cluster's homes: %w", err)
		}
	}
	m.Homes = s.Layout.AllHomes()
	return nil
}

// homesRecord is the line of an export that says under which homes its keys got their tags.
type homesRecord struct {
	Type  string      `json:"type"`
	Homes shard.Homes `json:"homes"`
}

const homesType = "homes"

// homesLine is empty for a cluster without homes.
func homesLine(homes shard.Homes) []byte {
	if len(homes) == 0 {
		return nil
	}
	text, _ := json.Marshal(homesRecord{homesType, homes}) // It has only strings and numbers.
	return append(text, '\n')
}

// parseHomes returns nil for any other line.
func parseHomes(line []byte) shard.Homes {
	var r homesRecord
	if json.Unmarshal(line, &r) != nil || r.Type != homesType {
		return nil
	}
	return r.Homes
}

// requireHomes keeps an import from storing rows under tags that the cluster would not give. Its token may not change the homes.
func (c *Cluster) requireHomes(homes shard.Homes, line Line) error {
	if c.router.Layout().AllHomes().Keeps(homes) {
		return nil
	}
	text, _ := json.Marshal(homes) // As above.
	return fmt.Errorf("the export's cluster had homes that this one lacks, so users would get other tags here, and miss their rows. "+
		`Give "cascade homes import" a file with the list below, or go on without the homes by --from-line %d`+"\n%s", line+1, text)
}

// checkHomes refuses, before anything is locked, a cluster that cannot take the backup's homes.
func (c *Cluster) checkHomes(ctx context.Context, m *Manifest) error {
	if len(m.Homes) == 0 {
		return nil
	}
	own := c.router.Layout().AllHomes()
	replaced := func(h shard.Home) bool {
		return slices.ContainsFunc(m.Homes, h.Clashes) && !m.Homes.Keeps(shard.Homes{h})
	}
	if err := m.Homes.Check(); err != nil || !slices.ContainsFunc(own, replaced) {
		return err
	}
	return keepTrying(ctx, silencePatience, func(ctx context.Context) error { return allAnswer(survey.UnderNewest(ctx, c.router, survey.All)) })
}

// allAnswer fails if a node could come back with homes that the restore replaces.
func allAnswer(s *survey.Survey) error {
	var silent []shard.NodeID
	for _, node := range s.Layout.Nodes {
		if s.Status[node.ID] == nil {
			silent = append(silent, node.ID)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	return fmt.Errorf(`the backup's homes replace this cluster's, which every node must hear, and there is no answer from %s; `+
		`start or "cascade remove" each, or restore into a cluster that was started without --homes`, survey.Named("node", silent))
}

// keepTrying returns the last error of an attempt that has not succeeded in time. It cuts none short.
func keepTrying(ctx context.Context, patience time.Duration, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(patience); ; {
		if err := attempt(ctx); err == nil || time.Now().After(deadline) {
			return err
		}
		if err := clock.Sleep(ctx, retryPause); err != nil {
			return err
		}
	}
}

// adoptHomes returns once the cluster gives the tags that the backup's did. The shards are locked meanwhile.
func (r *restore) adoptHomes(ctx context.Context) error {
	if len(r.manifest.Homes) == 0 {
		return nil
	}
	if err := keepTrying(ctx, route.MaxWriteTimeout, r.spreadHomes); err != nil {
		return fmt.Errorf("give the cluster the backup's homes: %w", err)
	}
	if r.retagging() {
		return clock.Sleep(ctx, route.HomesLag)
	}
	return nil
}

// retagging reports that someone may still give the empty cluster's tags. A run that has stored rows had ruled that out.
func (r *restore) retagging() bool { return r.router.Layout().Retagged > 0 && !r.hasStored() }

// spreadHomes has a node store the backup's homes, and fails unless every node has them. One that had no others may be silent,
// and the tags then wait for it.
func (r *restore) spreadHomes(ctx context.Context) error {
	layout := r.router.Layout()
	version := layout.Version
	if !layout.AllHomes().Keeps(r.manifest.Homes) {
		holders := layout.Holders(r.head.shard)
		result := r.router.Do(ctx, &wire.Request{Verb: wire.AdoptHomes, Shard: r.head.shard, Homes: r.manifest.Homes},
			route.Plan{Node: holders[rand.N(len(holders))], Timeout: attemptLife})
		if result.Err != nil {
			return result.Err
		}
		if err := json.Unmarshal(result.Response.Document, &version); err != nil {
			return err
		}
	}
	s := survey.UnderNewest(ctx, r.router, survey.All)
	if !layout.RegionHomes.Keeps(r.manifest.Homes) && s.Layout.RegionHomes.Keeps(r.manifest.Homes) {
		version = s.Layout.Version // The planner has confirmed them meanwhile.
	}
	for node, status := range s.Status {
		if status.Layout < version {
			return fmt.Errorf("node %s has not heard of them from the control store", node)
		}
	}
	if s.Layout.Version < version {
		return errors.New("no node has told of them")
	}
	silence := allAnswer(s)
	if silence == nil && !s.Layout.RegionHomes.Keeps(r.manifest.Homes) {
		return errors.New(s.HomesWaiting())
	}
	if r.retagging() {
		return silence
	}
	return ctx.Err()
}
