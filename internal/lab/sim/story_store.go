package sim

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// setHolders is the command `holders GROUP NODES`. The nodes get a layout whose one group is that.
func (s *story) setHolders(args []string) {
	next := *s.layout
	next.Version, next.Groups = next.Version+1, slices.Clone(next.Groups)
	next.Groups[0].Nodes = nil
	for _, n := range s.named(args[0]) {
		next.Groups[0].Nodes = append(next.Groups[0].Nodes, n.ID)
	}
	s.layout = &next
	for _, n := range s.named(args[1]) {
		p := n.process
		p.input(func() { p.take(&next) })
	}
}

// restartStore is the command `restart-store [EPOCH]`. The store forgets every config after that epoch.
func (s *story) restartStore(args []string) {
	if s.store.forgotten == nil {
		s.store.forgotten = map[shard.ID]shard.Config{}
		s.store.keepVisiting()
	}
	s.store.restart(func(history []shard.Config) int {
		if len(args) == 0 {
			return 0
		}
		return len(history) - s.number(args[0])
	})
}

// rewindStore is the command `rewind-store`. The store goes back to an epoch, and nobody records a restart.
func (s *story) rewindStore(args []string) {
	inQuestion, vouchers := s.store.inQuestion, s.store.vouchers
	s.restartStore(args)
	s.store.inQuestion, s.store.vouchers = inQuestion, vouchers
}

// resetStore is the command `reset-store`. A rebuild begins: the store gets a floor, and holds no config.
func (s *story) resetStore([]string) {
	s.restartStore(nil)
	s.store.reset()
}

// loseStore is the command `lose-store`. The store loses all, and an operator keeps trying to rebuild it with no loss.
func (s *story) loseStore([]string) {
	s.newRebuilder().forgetsLayout = true
	s.store.lost = true
}

// drain is the command `drain NODE SUCCESSOR`. It does the planner's part too.
func (s *story) drain(args []string) {
	old, next := s.named(args[0])[0].ID, s.named(args[1])[0].ID
	s.relayout(func(l *placement.Layout) {
		members := slices.Clone(l.Homes[0].Members)
		members[slices.Index(members, old)] = next
		l.Homes[0].Members, l.States[old] = members, placement.Drained
	})
}

// renameHost is the command `rename-host NODE NAME`.
func (s *story) renameHost(args []string) {
	id := s.named(args[0])[0].ID
	s.relayout(func(l *placement.Layout) {
		l.Nodes[slices.IndexFunc(l.Nodes, func(n placement.Node) bool { return n.ID == id })].Host = args[1]
	})
}

// reviveSwap is the command `revive-swap`. The store restarts, and holds the last config that was replaced before it took effect.
func (s *story) reviveSwap([]string) {
	s.restartStore(nil)
	s.store.revive(s.store.voided[len(s.store.voided)-1])
}
