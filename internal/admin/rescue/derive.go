package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// generationGap is how many generations a shard may have begun, for each rebuild of the control
// store, that no node which answers has heard of.
const generationGap = 16

var (
	// errUnsealed reports a node that may still adopt a config of the lost store.
	errUnsealed = errors.New("has not recorded the rebuild")
	// errUnconfirmed reports nodes that may be running out of reach.
	errUnconfirmed = errors.New("start them, or make sure that they are stopped and add --members-stopped")
	// errUnsynced reports that a power loss could still shorten the complete log.
	errUnsynced = errors.New("has yet to sync its log; run this again")
	// errMayLose reports that a confirmed write may be in no log that answered.
	errMayLose = errors.New("first start every node that has its own disk, which loses nothing; only if that cannot be done or does not help, add " + lossFlags)
)

// evidence is what the holders of one shard say after the control store was lost.
type evidence struct {
	*survey.Survey
	id     shard.ID
	floor  shard.Epoch
	copies []Copy
	silent []shard.NodeID
	past   []shard.Seat   // All that the copies remember.
	named  []shard.NodeID // Those that may have been members, whatever the layout says.
	origin control.Origin

	allKnown bool // The operator says that the shard has had no other nodes.
}

func collect(s *survey.Survey, id shard.ID, floor shard.Epoch, origin control.Origin) evidence {
	e := evidence{Survey: s, id: id, floor: floor, origin: origin}
	e.copies, e.silent = copiesOf(s, id)
	e.past = e.seats()
	e.named = append(e.lastSeated(), e.strangers()...)
	for _, node := range e.named {
		// One that answers without a copy may have lost its disk, and is then no better than a silent one.
		gone := s.Layout.States[node] == placement.Removed && !e.wasLastListed(node) // It was only ever proposed.
		if !gone && !e.freed(node) && s.Copy(node, id) == nil && !slices.Contains(e.silent, node) {
			e.silent = append(e.silent, node)
		}
	}
	return e
}

// Derive is a rebuild's judgement of one shard. It does no I/O, so the simulator runs it too.
func Derive(s *survey.Survey, id shard.ID, floor shard.Epoch, stopped bool) (shard.Config, error) {
	return collect(s, id, floor, control.Origin{}).derive(stopped)
}

// derive returns a config at the floor whose intact members hold every committed
// entry, whatever swaps the lost store took that nobody here has learned of.
// stopped is the operator's word that no silent holder is running.
func (e evidence) derive(stopped bool) (shard.Config, error) {
	primary := e.primary()
	if primary != nil && e.closed(primary) {
		return e.config(primary.Config.Members...), nil
	}
	e, unsealed := e.withoutUnsealed()
	// A commit is on at least two disks. So if at most one holder cannot speak for
	// its disk, the logs of the others hold everything, whoever the members were.
	blind := slices.Clone(e.silent)
	for _, c := range e.copies {
		if !e.intact(c) {
			blind = append(blind, c.Member.Node)
		}
	}
	// A node that the planner has added since says no more than if it had never been started.
	blind = slices.DeleteFunc(blind, e.latecomer)
	settled := e.settled(blind)
	for _, c := range unsealed {
		if err := e.awaitSeal(c, settled || len(blind) < shard.MinSet); err != nil {
			return shard.Config{}, err
		}
	}
	if len(blind) >= shard.MinSet && !settled {
		return shard.Config{}, fmt.Errorf("a write could be on %s alone, which %s; %w", names(blind), e.whyBlind(), errMayLose)
	}
	mayBeRestored := !e.Layout.TrustsDisks()
	if unheard := e.unheard(); len(unheard) > 0 && mayBeRestored {
		return shard.Config{}, fmt.Errorf("its other members have restarted, and only %s could show that their disks were not restored from snapshots; %w", names(unheard), errMayLose)
	}
	if len(e.silent) > len(unsealed) && !stopped && !settled {
		return shard.Config{}, fmt.Errorf("no answer from %s; %w", names(e.silent[:len(e.silent)-len(unsealed)]), errUnconfirmed)
	}
	if absent := e.unheardFollowers(blind); len(absent) > 0 && mayBeRestored {
		return shard.Config{}, fmt.Errorf("nodes have been rebooted, and only %s could show that they were not restored to before it joined them; "+
			"if its disk is gone, start it with an empty folder. Otherwise %w", names(absent), errMayLose)
	}
	// A running primary may still be committing, so no other log stays complete.
	best := cmp.Or(primary, e.highestLog())
	for _, c := range slices.Concat(e.copies, unsealed) {
		switch {
		case c.Config.Primary() == c.Member && c.Role != wire.Primary && !c.Outdated: // An outdated one ignores its win (S7).
			return shard.Config{}, fmt.Errorf("%s is about to take over; run this again", c.Member.Node)
		case primary == nil && (!best.reaches(c.Committed) || best.Last.Position == 0), best.Last.Position.Generation() != e.generation():
			return shard.Config{}, fmt.Errorf("no log is known to be complete; %w", errMayLose)
		}
	}
	if primary == nil && best.Unsynced { // A primary has synced all that it committed.
		return shard.Config{}, fmt.Errorf("%s %w", best.Member.Node, errUnsynced)
	}
	return e.config(best.Member, e.absentees(best.Member.Node)[0]), nil
}

func (e evidence) whyBlind() string {
	if slices.ContainsFunc(e.copies, func(c Copy) bool {
		return c.Last.Position != 0 && e.Status[c.Member.Node].Store.Intact && !e.original(c)
	}) {
		return "are silent, have lost their own disks, or may have got their copies from other nodes since the rebuild began"
	}
	return "are silent or have lost their own disks"
}

// intact reports that a copy holds all that its node has acknowledged of the shard. One that is
// empty, or was only refilled from other copies, shows nothing if its node may have freed a copy
// under a later layout.
func (e evidence) intact(c Copy) bool {
	store := e.Status[c.Member.Node].Store
	return store.Intact && (e.original(c) || store.Whole || store.Freed.HasOnlyOthers(e.id) || e.arriving(c)) && !e.left(c)
}

// primary returns the latest running primary, unless a log shows a later one.
func (e evidence) primary() (latest *Copy) {
	for i, c := range e.copies {
		if c.Role == wire.Primary && (latest == nil || c.Config.Epoch > latest.Config.Epoch) {
			latest = &e.copies[i]
		}
	}
	if latest == nil || slices.ContainsFunc(e.copies, func(c Copy) bool { return c.Last.Epoch > latest.Config.Epoch }) {
		return nil
	}
	return latest
}

// closed reports that no config after the primary's has taken effect, or ever
// will. The first would have to be adopted by one of its members or by a joiner
// that one of those proposed. They all still run, have adopted none, and are sealed.
func (e evidence) closed(primary *Copy) bool {
	involved := slices.Clone(primary.Config.Members)
	for _, c := range e.copies {
		if c.Config.Epoch == primary.Config.Epoch {
			involved = append(involved, c.Proposed...)
		}
	}
	for _, m := range involved {
		i := slices.IndexFunc(e.copies, func(c Copy) bool { return c.Member == m })
		if i < 0 || !e.sealed(e.copies[i]) || e.copies[i].Config.Epoch > primary.Config.Epoch {
			return false
		}
	}
	return primary.Config.Generation == e.generation()
}

// highestLog chooses among intact disks.
func (e evidence) highestLog() *Copy {
	best := slices.MinFunc(e.copies, func(a, b Copy) int {
		return cmp.Or(placement.First(e.intact(a), e.intact(b)), byLog(a, b, e.Layout.Homes[e.id].Members))
	})
	return &best
}

// absentees returns stand-ins for the planned members, but for one node.
func (e evidence) absentees(but shard.NodeID) (members []shard.Member) {
	for _, node := range e.Layout.Homes[e.id].Members {
		if node != but {
			members = append(members, shard.Member{Node: node, Boot: shard.NoBoot})
		}
	}
	return members
}

// abandon returns a config with no intact member, which only a loss can follow (S9). If two holders show
// no copy of their own, or there may have been others, they may have begun generations unseen, so it skips some.
// A restore renews all shards together, so it counts from the highest generation that any shard shows.
func (e evidence) abandon(highest shard.Generation) shard.Config {
	config, unseen := e.config(e.absentees("")...), len(e.silent)
	for _, c := range e.copies {
		if c.Last.Position == 0 || !e.intact(c) {
			unseen++
		}
	}
	if left := shard.Epoch(shard.MaxGeneration - highest); (unseen >= shard.MinSet || e.unlisted() != nil) && left > generationGap {
		rebuilds := e.floor / (floorStep * epochGap)
		config.Generation = (highest + shard.Generation(min(rebuilds*generationGap, left/2))).AfterLoss()
	}
	return config
}

func (e evidence) config(members ...shard.Member) shard.Config {
	return shard.Config{Shard: e.id, Epoch: e.floor, Generation: e.generation(), Members: members}
}

func (e evidence) generation() (highest shard.Generation) {
	for _, c := range e.copies {
		highest = max(highest, c.Config.Generation, c.Last.Position.Generation())
	}
	return highest
}
