package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// nodeCommands act on each node that they name.
var nodeCommands = map[string]func(*node){
	"kill":              (*node).kill,
	"crash":             func(n *node) { n.cutPower(false) },
	"start":             (*node).start,
	"restart":           func(n *node) { n.kill(); n.start() },
	"pause":             (*node).pause,
	"freeze":            (*node).freeze,
	"resume":            (*node).resume,
	"leave":             (*node).leave,
	"raise-level":       (*node).learnLevel,
	"wipe":              (*node).wipe,
	"backup":            (*node).backUp,
	"rollback":          func(n *node) { n.rollBack(true) },
	"rollback-silently": func(n *node) { n.rollBack(false) },
	"rollback-note":     (*node).rollNoteBack,
	"rollback-layout":   func(n *node) { n.layout = n.oldLayout },
	"rewind":            (*node).rewind,
	"was-away":          (*node).wasAway,
	"lose-boots":        func(n *node) { n.disk.boots = nil },
	"truncate":          (*node).truncate,
	"garble-last":       func(n *node) { n.garble(0, 0) },
	"garble":            func(n *node) { n.garble(0, n.cluster.rng.Float64()) },
	"garble-applied":    func(n *node) { n.garbleApplied(0) },
	"forge":             func(n *node) { n.forge(0) },
	"fail-disk":         func(n *node) { n.disk.failing = true },
	"slow-reads":        func(n *node) { n.disk.slowReads = true },
	"give-up":           func(n *node) { n.process.input(func() { n.process.core.GiveUp(0) }) },
	"outgrow-log": func(n *node) { // All but the last entry of its log costs more than a snapshot.
		held, _ := n.process.core.Copy(0)
		n.process.input(func() { n.process.core.SetCheapTails(map[shard.ID]shard.Position{0: held.Committed.Position - 1}) })
	},
	"fill-disk":    func(n *node) { n.setSpace(wire.Full) },
	"hang-reads":   func(n *node) { n.setDisk(wire.DiskStatus{Unread: time.Hour}) },
	"exhaust-disk": func(n *node) { n.setSpace(wire.Exhausted) },
	"squeeze-disk": func(n *node) {
		n.setDisk(wire.DiskStatus{Space: wire.Exhausted, Bytes: 128 << 20, Free: 4 << 20, Spare: 1 << 20})
	},
	"spend-disk": func(n *node) { // It is only full, but writing out what the log has will exhaust it.
		n.setDisk(wire.DiskStatus{Space: wire.Full, Bytes: 128 << 20, Free: 12 << 20, LogLimit: 1, Spare: 1 << 20})
	},
	"backlog":     func(n *node) { n.disk.backlogged = true },
	"free-disk":   func(n *node) { n.setSpace(wire.Ample) },
	"flush":       func(n *node) { n.disk.flushState() },
	"never-flush": func(n *node) { n.disk.flushes = 0 },
	"keep-log":    func(n *node) { n.disk.keep = keepAll },
	"trim-log":    func(n *node) { n.disk.keep = 0 },
	"cut-store":   func(n *node) { n.storeCut = true },
	"mute-store":  func(n *node) { n.storeDeaf = true },
	"mend-store":  func(n *node) { n.storeCut, n.storeDeaf = false, false },
}

var storeStates = map[string]storeFaults{
	"down": {down: true}, "parks": {parking: true}, "loses-replies": {lostReplies: 1},
}

var commands = map[string]func(s *story, args []string){
	"cut":  bothWays(func(_ *story, l *link, _ []string) { l.cut = true }),
	"heal": bothWays(func(s *story, l *link, _ []string) { s.network.heal(l) }),
	"mute": oneWay(func(_ *story, l *link, _ []string) { l.cut = true }),
	"hold": oneWay(func(_ *story, l *link, _ []string) { l.hold() }),
	"drop": oneWay(func(_ *story, l *link, kinds []string) { l.dropped = kinds }),

	"narrow":    oneWay(func(_ *story, l *link, rest []string) { l.narrow, l.redials = true, slices.Contains(rest, "redials") }),
	"hold-live": oneWay(func(_ *story, l *link, _ []string) { l.held[wire.Live] = true }),
	"delay":     oneWay(func(s *story, l *link, rest []string) { l.extra = s.duration(rest[0]) }),
	"lose":      oneWay(func(s *story, l *link, rest []string) { l.loses = float64(s.number(rest[0])) / 100 }),
	"reset":     oneWay(func(s *story, l *link, _ []string) { s.network.close(l) }),
	"isolate": func(s *story, args []string) {
		inside := s.named(args[0])
		outside := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(inside, n) })
		for _, l := range slices.Concat(s.network.between(inside, outside), s.network.between(outside, inside)) {
			l.cut = true
		}
		for _, n := range inside {
			n.storeCut = true
		}
	},
	"mend": func(s *story, _ []string) {
		s.network.healAll()
		for _, n := range s.nodes {
			n.storeCut, n.storeDeaf = false, false
		}
	},
	"thaw": func(s *story, args []string) {
		for _, l := range slices.Concat(s.network.links...) {
			s.network.thaw(l, s.duration(args[0]))
		}
	},
	"starve": func(s *story, args []string) {
		for _, n := range s.named(args[0]) {
			n.starvedFor = s.duration(args[1])
		}
	},
	"overwork": func(s *story, args []string) { // As starve, but the nodes' own work is the cause.
		for _, n := range s.named(args[0]) {
			p, longest := n.process, s.duration(args[1])
			n.starvedFor = longest
			p.input(func() { p.core.SetOverworked(longest > 0) })
		}
	},
	"contend": func(s *story, args []string) {
		for _, n := range s.named(args[0]) {
			n.contention = placement.Contention(s.number(args[1]))
		}
	},
	"planner": func(s *story, _ []string) { s.newPlanner() },
	"uplink": func(s *story, args []string) {
		for _, n := range s.named(args[0]) {
			n.uplink.byteTime, n.uplink.nearToo = time.Microsecond/time.Duration(s.number(args[1])), slices.Contains(args, "all")
		}
	},
	"inlet": func(s *story, args []string) {
		shared := &bottleneck{byteTime: time.Microsecond / time.Duration(s.number(args[1]))}
		for _, n := range s.named(args[0]) {
			n.inlet = shared
		}
	},
	"stormy": func(s *story, _ []string) {
		s.network.weather = weather{loss: 0.05, duplicates: 0.2, strays: 0.2, strayFor: 100 * time.Millisecond}
	},
	"store": func(s *story, args []string) {
		state, known := storeStates[args[0]]
		switch {
		case args[0] == "up":
			s.store.heal()
		case known:
			s.store.storeFaults = state
		default:
			s.failf("the store cannot be %q", args[0])
		}
	},
	"fsync": func(s *story, args []string) {
		for _, n := range s.named(args[0]) {
			n.disk.syncTime, n.disk.syncsEvenly = s.duration(args[1]), slices.Contains(args, "exactly")
		}
	},
	"unanswered": func(s *story, args []string) { // The first node's forwarder has long had no answer from the second.
		p, waited := s.named(args[0])[0].process, map[shard.NodeID]time.Duration{s.named(args[1])[0].ID: time.Hour}
		p.input(func() { p.core.SetUnanswered(waited) })
	},
	"tell": func(s *story, args []string) {
		p, config := s.named(args[0])[0].process, s.store.configAt(0, shard.Epoch(s.number(args[1])))
		p.input(func() { p.core.Adopt(config) })
	},
	"wall":             func(s *story, args []string) { s.named(args[0])[0].wallSkew = s.duration(args[1]) },
	"snapshots":        func(s *story, args []string) { s.snapshotTime = s.duration(args[0]) },
	"advance":          func(s *story, args []string) { s.advance(s.duration(args[0])) },
	"renew":            func(s *story, _ []string) { s.renew(0) },
	"promote":          func(s *story, _ []string) { s.promote(0) },
	"allow-one-region": func(s *story, _ []string) { s.allowOneRegion() },
	"rehost":           func(s *story, args []string) { s.rehost(s.named(args[0])[0], s.named(args[1])[0]) },
	"excuse":           (*story).excuseNamed,
	"restores":         func(s *story, args []string) { s.sayOfRestores(placement.Restores(args[0])) },
	"rename-host":      (*story).renameHost,
	"drain":            (*story).drain,
	"holders":          (*story).setHolders,
	"restart-store":    (*story).restartStore,
	"rewind-store":     (*story).rewindStore,
	"reset-store":      (*story).resetStore,
	"lose-store":       (*story).loseStore,
	"revive-swap":      (*story).reviveSwap,
	"keep-notes":       func(s *story, _ []string) { s.keepsNotes = true },
	"try-lanes":        func(s *story, _ []string) { s.triesLanes = true },
	"remove":           func(s *story, args []string) { s.remove(s.named(args[0])) },
	"count-probes":     func(s *story, _ []string) { s.network.counting = true },
	"mark":             func(s *story, _ []string) { s.mark() },
	"load":             (*story).startLoad,
	"expect":           (*story).expect,
	"within":           (*story).within,
	"during":           (*story).during,
	"settle": func(s *story, _ []string) {
		if s.load != nil {
			s.load.stopped = true
		}
		s.endFaults(false)
		s.settle()
	},
}

type linkCommand func(s *story, l *link, rest []string)

func oneWay(act linkCommand) func(*story, []string) {
	return func(s *story, args []string) {
		for _, l := range s.network.between(s.named(args[0]), s.named(args[1])) {
			act(s, l, args[2:])
		}
	}
}

func bothWays(act linkCommand) func(*story, []string) {
	return func(s *story, args []string) {
		oneWay(act)(s, args)
		oneWay(act)(s, []string{args[1], args[0]})
	}
}
