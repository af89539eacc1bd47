package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// warmUp is past the grace that nodes give each other at their start.
	warmUp    = 2500 * time.Millisecond
	watchStep = time.Millisecond
)

// story is a script being played. All its keys are in shard 0.
type story struct {
	*cluster
	requests map[string]*request // By the words that made them.
	load     *load
	marked   mark
}

// Play runs a script, one command a line, while every promise is checked. The first
// line is `cluster`, with the settings that differ from five nodes in one region.
// A command may end in `=> words`, which its result must contain; `!word` it must
// not. The package comment lists the commands.
func Play(script string, seed Seed, trace io.Writer) error {
	s := &story{requests: make(map[string]*request)}
	for line := range strings.Lines(script) {
		line, _, _ = strings.Cut(line, "#")
		command, want, _ := strings.Cut(line, "=>")
		words := strings.Fields(command)
		var err error
		switch {
		case len(words) == 0:
		case s.cluster == nil:
			err = s.begin(words, seed, trace)
		default:
			s.logf("> %s", strings.TrimSpace(line))
			s.play(words, strings.Fields(want))
			err = s.err
		}
		if err != nil {
			return fmt.Errorf("seed %d, line %q: %w", seed, strings.Join(strings.Fields(line), " "), err)
		}
	}
	return nil
}

func (s *story) begin(words []string, seed Seed, trace io.Writer) (err error) {
	size, keep := shape{nodes: 5}, keepAll
	settings := map[string]*int{
		"nodes": &size.nodes, "regions": &size.regions, "shards": &size.shards, "fanout": &size.fanout, "keep": &keep,
		"hosts": &size.hosts, "zones": &size.zones, "level": &size.level, "receipt-bytes": &size.receiptBytes,
	}
	if words[0] != "cluster" {
		return errors.New("a story begins with `cluster`")
	}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		if settings[name] == nil {
			return fmt.Errorf("there is no setting %q", name)
		}
		if *settings[name], err = strconv.Atoi(value); err != nil {
			return err
		}
	}
	if s.cluster, err = newCluster(seed, size, trace); err != nil {
		return err
	}
	for _, n := range s.nodes {
		if n.disk.keep = keep; keep != keepAll {
			n.disk.flushes = 1
		}
		// Nobody waits for a first config, so every follower starts under its best parent.
		for _, t := range s.truths {
			p := n.process
			p.input(func() { p.core.Adopt(s.store.config(t.id)) })
		}
	}
	s.advance(warmUp)
	s.mark()
	return s.err
}

func (s *story) play(words, want []string) {
	defer s.catch()
	result := s.do(words[0], words[1:])
	for _, word := range want {
		unwanted, negated := strings.CutPrefix(word, "!")
		if slices.Contains(strings.Fields(result), unwanted) == negated {
			s.failf("the result is %q%s", result, s.describe(0))
		}
	}
}

func (s *story) do(verb string, args []string) string {
	if act := nodeCommands[verb]; act != nil {
		for _, n := range s.named(strings.Join(args, ",")) {
			act(n)
		}
		return ""
	}
	if ask := questions[verb]; ask != nil {
		return ask(s, args)
	}
	if act := commands[verb]; act != nil {
		act(s, args)
		return ""
	}
	s.failf("there is no command %q", verb)
	return ""
}

// named returns the nodes in a list such as "a,f1". An item may also be a region, a zone,
// "primary", "*" for all, or "@f1" for those on f1's machine.
func (s *story) named(list string) (nodes []*node) {
	for name := range strings.SplitSeq(list, ",") {
		if name == "primary" {
			name = string(s.store.config(0).Primary().Node)
		}
		before, host := len(nodes), ""
		if owner, found := strings.CutPrefix(name, "@"); found {
			host = s.layout.HostOf(shard.NodeID(owner))
		}
		for _, n := range s.nodes {
			if name == "*" || name == string(n.ID) || name == string(n.Region) || name == string(n.Zone) || host == n.Host {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) == before {
			s.failf("there is no node %q", name)
		}
	}
	return nodes
}

func (s *story) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		s.failf("%w", err)
	}
	return d
}

func (s *story) number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		s.failf("%w", err)
	}
	return n
}
