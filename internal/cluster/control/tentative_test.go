package control

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// swapAndRestart makes a swap of each of four shards, settles the first, and restarts the store.
func swapAndRestart(t *testing.T, change func(*Swap)) (c *Client, swaps []Swap, last Restart) {
	m, c, stop := placed(t, 4)
	swaps = successors(readAll(t, c, 4), pair...)
	for i := range swaps {
		change(&swaps[i])
	}
	won, err := c.SwapConfigs(t.Context(), NoRestart, swaps)
	must(t, errors.Join(err, c.Settle(t.Context(), won[:1])))
	if read := readAll(t, c, 4); !reflect.DeepEqual(read, won) {
		t.Fatalf("before a restart, the store answers with %+v", read)
	}
	stop()
	serve(t, m)
	eventually(t, func() (err error) { last, err = c.LastRestart(t.Context()); return err })
	return c, swaps, last
}

func epochsOf(configs []shard.Config) (epochs []shard.Epoch) {
	for _, config := range configs {
		epochs = append(epochs, config.Epoch)
	}
	return epochs
}

func TestARestartHidesATentativeConfigUntilItIsRevealed(t *testing.T) {
	t.Parallel()
	c, swaps, last := swapAndRestart(t, func(*Swap) {})
	expect := func(when string, want ...shard.Epoch) {
		t.Helper()
		if got := epochsOf(readAll(t, c, 4)); !slices.Equal(got, want) {
			t.Fatalf("%s, the store answers with the epochs %v, and not %v", when, got, want)
		}
	}
	expect("after the restart", 2, 1, 1, 1)
	stored, err := c.ReadStored(t.Context(), []shard.ID{1})
	if must(t, err); !reflect.DeepEqual(stored[0], shard.Stored{Config: swaps[1].From, Hidden: swaps[1].Next}) {
		t.Fatalf("got %+v", stored)
	}

	rival := swaps[2].From.Next(reversed(pair))
	must(t, c.Reveal(t.Context(), "an earlier restart", []shard.Config{swaps[1].Next}))
	must(t, c.Reveal(t.Context(), last, []shard.Config{rival}))
	must(t, c.Settle(t.Context(), []shard.Config{rival}))
	expect("after calls for another restart and another config", 2, 1, 1, 1)

	must(t, c.Reveal(t.Context(), last, []shard.Config{swaps[1].Next}))
	must(t, c.WaiveShards(t.Context(), []shard.ID{3}))
	expect("once two are revealed", 2, 2, 1, 2)
}

func TestOnlyTheConfigThatTheStoreAnswersWithCanBeSwapped(t *testing.T) {
	t.Parallel()
	c, swaps, last := swapAndRestart(t, func(*Swap) {})
	must(t, c.Reveal(t.Context(), last, []shard.Config{swaps[1].Next}))
	again := successors([]shard.Config{swaps[0].Next, swaps[1].Next, swaps[2].Next, swaps[3].From}, reversed(pair)...)
	want := []shard.Config{again[0].Next, again[1].Next, swaps[2].From, again[3].Next}
	c.restartSeen.Store(nil) // So each swap takes the second try.
	got, err := c.SwapConfigs(t.Context(), last, again)
	if must(t, err); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(readAll(t, c, 4), want) {
		t.Errorf("the swaps of a settled, a revealed, a hidden and a replaced config gave %+v", got)
	}
	again[0] = Swap{From: swaps[2].From, Next: swaps[2].From.Next(reversed(pair))}
	if got, err = c.SwapConfigs(t.Context(), last, again[:1]); err != nil || !reflect.DeepEqual(got, want[2:3]) {
		t.Errorf("a swap that is not tentative gave %+v: %v", got, err)
	}
	if got, err = c.SwapConfigs(t.Context(), last, again[2:3]); err != nil || !reflect.DeepEqual(got, want[2:3]) {
		t.Errorf("the first try of a swap of a hidden config gave %+v: %v", got, err)
	}
}

func TestTheWitnessesOfAReplacedConfigCanBeRead(t *testing.T) {
	t.Parallel()
	before, after := []shard.NodeID{"x"}, []shard.NodeID{"x", "y"}
	c, _, _ := swapAndRestart(t, func(swap *Swap) {
		swap.Witnesses = after
		swap.FromWitnesses = []*shard.Witnesses{{Epoch: 1, Nodes: before}, {Epoch: 1, Nodes: before}, {Epoch: 1, Nodes: after}, nil}[swap.From.Shard]
	})
	ids := []shard.ID{0, 1, 2, 3}
	lists, err := c.ReadWitnesses(t.Context(), ids)
	must(t, err)
	lists, err = c.ReplacedWitnesses(t.Context(), ids, lists)
	want := []shard.Witnesses{{Epoch: 2, Nodes: after}, {Epoch: 1, Nodes: before}, {Epoch: 1, Nodes: after}, {Epoch: 2, Nodes: after}}
	if must(t, err); !reflect.DeepEqual(lists, want) {
		t.Errorf("got %+v", lists)
	}
}

func TestAssentsCountForOneRestart(t *testing.T) {
	t.Parallel()
	c, _, last := swapAndRestart(t, func(*Swap) {})
	_, err := c.Assent(t.Context(), "an earlier restart", "x", map[shard.ID]shard.Assent{1: {}})
	must(t, err)
	ofY := shard.Assent{Named: []shard.NodeID{"j"}, Emptied: true}
	_, err = c.Assent(t.Context(), last, "y", map[shard.ID]shard.Assent{1: ofY, 2: {}})
	must(t, err)
	got, err := c.Assent(t.Context(), last, "z", map[shard.ID]shard.Assent{1: {}})
	if must(t, err); !reflect.DeepEqual(got, map[shard.ID]shard.Assents{1: {"y": ofY, "z": {}}}) {
		t.Errorf("got %+v", got)
	}
}

// A leader that was paused with a swap learns of a restored member's debt with the acknowledgement that commits the swap.
func TestAnAnswerIsWithheldIfADebtCameWithIt(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	known, server := newDebts(), s.servers[0].Load()
	ctx, cancel := context.WithTimeout(t.Context(), bulkTimeout)
	defer cancel()
	if answer, err := known.whilePaid(ctx, server, func() (any, error) { known.draw(); return "won", nil }); !errors.Is(err, errNewDebt) {
		t.Errorf("got %v: %v", answer, err)
	}
	if answer, err := known.whilePaid(ctx, server, func() (any, error) { return "lost", nil }); answer != "lost" {
		t.Errorf("the repeat got %v: %v", answer, err)
	}
}
