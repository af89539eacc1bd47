package replica

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// racingLog is trimmed to the durable position between an Extent and the first Read.
type racingLog struct {
	Log
	base    shard.Point
	entries []shard.Entry // After base.
	durable shard.Position
}

func (l *racingLog) Extent(shard.ID) Extent {
	x := Extent{Base: l.base, Last: l.base, Committed: l.base.Position}
	if n := len(l.entries); n > 0 {
		x.Last = l.entries[n-1].Point
	}
	return x
}

func (l *racingLog) Read(_ shard.ID, from, to shard.Position, _ int) ([]shard.Entry, error) {
	for l.base.Position < l.durable {
		l.base, l.entries = l.entries[0].Point, l.entries[1:]
	}
	if from <= l.base.Position {
		return nil, ErrTrimmed
	}
	return l.entries[from-l.base.Position-1 : to-l.base.Position], nil
}

func (l *racingLog) Reset(_ shard.ID, base shard.Point) { l.base, l.entries = base, nil }

type stateAt struct {
	State
	point shard.Point
}

func (s stateAt) Applied(shard.ID) (shard.Point, shard.LogTime) { return s.point, 0 }

func TestOpenKeepsALogThatIsTrimmedMeanwhile(t *testing.T) {
	log := &racingLog{durable: 2}
	var last shard.Point
	for range 5 {
		e := shard.Draft{Epoch: 1}.After(last)
		last, log.entries = e.Point, append(log.entries, e)
	}
	host := &Host{World: World{Log: log, State: stateAt{point: log.entries[1].Point}}}
	if got := Open(host, 0).Last(); got != last || host.Err != nil {
		t.Fatalf("the copy ends at %d (%v), and the node had acknowledged %d", got.Position, host.Err, last.Position)
	}
}

// bystander stands in for the boots and the observer.
type bystander struct {
	Boots
	Observer
}

func (bystander) EraseBoots() error              { return nil }
func (bystander) NewBoot() (shard.BootID, error) { return 2, nil }
func (bystander) Happened(Event)                 {}

func TestADamagedEntryBelowTheStateIsNotPassedOn(t *testing.T) {
	first := shard.Draft{Epoch: 1}.After(shard.Point{})
	second := shard.Draft{Epoch: 1}.After(first.Point)
	damaged := shard.Draft{Epoch: 1, Time: 7}.After(shard.Point{Hash: 1})
	log := &racingLog{entries: []shard.Entry{damaged, second}}
	c := Open(&Host{World: World{Log: log, State: stateAt{point: second.Point}, Boots: bystander{}, Observer: bystander{}}}, 0)
	if entries, ok := c.Read(1, 2, 1<<10); ok || !c.Tainted() {
		t.Fatalf("it passed on %d entries; tainted: %v", len(entries), c.Tainted())
	}
}

// A shard may move away from a node and back, while its old primary hears of neither move.
func TestANewCopyRemembersTheEpochsThatAFreedOneSaw(t *testing.T) {
	host := &Host{World: World{Log: &racingLog{}, State: stateAt{}}}
	Open(host, 0).See(5)
	again := Open(host, 0)
	again.See(2)
	if told, _ := host.Epochs.Get(0); again.Highest() != 5 || told.Epoch != 5 {
		t.Fatalf("it accepts epoch %d, and tells shared rounds of epoch %d", again.Highest(), told.Epoch)
	}
}

type lastEvent struct {
	Observer
	Event
}

func (l *lastEvent) Happened(e Event) { l.Event = e }

type anyDonor struct{}

func (anyDonor) Fetch(shard.ID, shard.NodeID, shard.Position) {}

func TestASnapshotSaysWhyItWasNeeded(t *testing.T) {
	behind, ahead := shard.Point{Position: 5, Epoch: 2}, shard.Point{Position: 9, Epoch: 2}
	for want, step := range map[Need]struct{ from, to shard.Point }{
		BehindSources:   {behind, ahead},
		WasEmpty:        {shard.Point{}, ahead},
		OtherHistory:    {shard.Point{Position: 12, Epoch: 1}, ahead},
		OlderGeneration: {behind, shard.Point{Position: shard.Generation(1).Origin(), Epoch: 3}},
	} {
		var last lastEvent
		host := &Host{World: World{Log: &racingLog{}, State: stateAt{point: step.from}, Boots: bystander{}, Observer: &last, Snapshots: anyDonor{}}}
		c := Open(host, 0)
		c.Fetch("donor", 0, BehindSources)
		host.State = stateAt{point: step.to}
		if c.Fetched("donor", true); last.Event != (Event{Kind: Installed, Peer: "donor", Reason: string(want), From: step.from, To: step.to}) {
			t.Errorf("want %q, got %+v", want, last.Event)
		}
	}
}
