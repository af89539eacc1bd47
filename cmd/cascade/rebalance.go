package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const interruptHelp = `

The command stores the order and then shows its progress. The planner carries it
out even if the command is interrupted; run it again to go on watching.`

func newRebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Watch shards move, or change the number of followers and the pace",
		Long: `The planner forms groups from new nodes and evens out the shards by itself. This
command changes its policy, and waits until nothing is left to move.` + interruptHelp,
		Example: "  cascade rebalance\n  cascade rebalance --followers 12\n  cascade rebalance --followers eu-west=20,us-east=8\n  cascade rebalance pause",
		Args:    cobra.NoArgs,
	}
	var given placement.Policy
	var followers followersFlag
	planner, f := newPlannerFlags(cmd), cmd.Flags()
	f.Var(&followers, "followers", "followers of each shard, beside its 3 members: in all, or in each region that is named")
	f.IntVar(&given.Moves, "moves", 0, fmt.Sprintf("shards that one group gives or takes at a time (at first %d)", placement.DefaultMoves))
	f.Var((*byteSize)(&given.Rate), "rate", fmt.Sprintf("bytes a second at which a node builds new copies (at first 0: from %d to %dMiB, as far as reads stay prompt)",
		placement.DefaultRate>>20, placement.MostSlackRate>>20))
	f.DurationVar(&given.ReplaceAfter, "replace-after", 0, fmt.Sprintf("how long a node may be silent before it is replaced (at first %v)", placement.DefaultReplaceAfter))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return planner.orderPolicy(cmd, func(l *placement.Layout) error {
			if err := followers.order(l); err != nil {
				return err
			}
			policy := l.Policy
			if f.Changed("moves") {
				policy.Moves = given.Moves
			}
			if f.Changed("rate") {
				policy.Rate = given.Rate
			}
			if f.Changed("replace-after") {
				policy.ReplaceAfter = given.ReplaceAfter
			}
			return l.SetPolicy(policy)
		}, planner.untilRest(cmd))
	}
	cmd.AddCommand(
		pauseCommand("pause", "Let the moves under way end, and start no new copy", true),
		pauseCommand("resume", "Undo a pause", false),
	)
	return cmd
}

func pauseCommand(name, short string, paused bool) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	planner := newPlannerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return planner.orderPolicy(cmd, func(l *placement.Layout) error { l.Policy.Paused = paused; return nil }, planner.untilRest(cmd))
	}
	return cmd
}

// verdict returns the last words of a command whose order is carried out, or "". An error
// says that it never will be.
type verdict func(*placement.Layout, survey.Progress) (string, error)

func (p *plannerFlags) untilRest(cmd *cobra.Command) verdict {
	var version shard.LayoutVersion
	var since time.Time
	var warn sync.Once
	return func(l *placement.Layout, progress survey.Progress) (string, error) {
		if l.Version != version || goesOn(progress) {
			version, since = l.Version, time.Now()
		}
		if time.Since(since) < restFor {
			return "", nil
		}
		if accepted, err := p.client.PlannerAccepts(cmd.Context(), version); !accepted {
			if errors.Is(err, control.ErrNoPlanner) && cmd.Context().Err() == nil {
				warn.Do(func() { fmt.Fprintf(cmd.OutOrStdout(), "Waiting, since %v.\n", err) })
			}
			return "", nil
		}
		return describeRest(progress)
	}
}

// goesOn reports that there is something to wait for. What a pause or a lack of space holds back does not count.
func goesOn(progress survey.Progress) bool {
	switch {
	case progress.Policy.Paused:
		return len(progress.Moves) > 0
	case len(progress.Full) > 0:
		hasRoom := func(node shard.NodeID) bool { return !slices.Contains(progress.Full, node) }
		return len(progress.Moves) > 0 || slices.ContainsFunc(progress.Filling, hasRoom)
	}
	return progress.Busy()
}

// describeRest is the verdict on a planner that has no next step. One that lacks space may be holding some back.
func describeRest(progress survey.Progress) (string, error) {
	policy := progress.Policy
	if len(progress.Full) > 0 && !policy.Paused {
		return "", fmt.Errorf("the order stands, and the planner goes on once there is disk space on %s; the cluster has %s",
			survey.Named("node", progress.Full), strings.TrimSuffix(progress.Shares(), "."))
	}
	return fmt.Sprintf("At rest: %s\n%sPolicy: --followers %v --moves %d --rate %dMiB --replace-after %v",
		progress.Shares(), progress.Shortage(), &followersFlag{total: policy.Followers, byRegion: progress.Followers},
		policy.Moves, policy.Rate>>20, policy.ReplaceAfter), nil
}

// plannerFlags are those of a command that gives the planner an order.
type plannerFlags struct {
	store       control.Options
	credentials string
	detach      bool
	client      *control.Client // While an order is watched.
}

func newPlannerFlags(cmd *cobra.Command) *plannerFlags {
	p := new(plannerFlags)
	cmd.Flags().StringSliceVar(&p.store.Endpoints, "control", []string{control.DefaultListen}, controlHelp)
	cmd.Flags().BoolVar(&p.detach, "detach", false, "store the order, and do not wait")
	credentialsFlag(cmd, &p.credentials)
	needsNodesCredentials(cmd)
	return p
}

// orderPolicy is order for a change of the policy.
func (p *plannerFlags) orderPolicy(cmd *cobra.Command, change func(*placement.Layout) error, judge verdict) error {
	return p.order(cmd, change, unlessReplaced(change, judge))
}

// unlessReplaced fails once making the change again would alter the policy.
func unlessReplaced(change func(*placement.Layout) error, judge verdict) verdict {
	return func(l *placement.Layout, progress survey.Progress) (string, error) {
		if again, _ := l.Edit(change); again.Policy != l.Policy || !maps.Equal(again.RegionFollowers, l.RegionFollowers) {
			return "", errors.New(`the order no longer stands, since another has replaced it; see "cascade status"`)
		}
		return judge(l, progress)
	}
}

// order stores a change, and shows the cluster's progress until there is a verdict.
func (p *plannerFlags) order(cmd *cobra.Command, change func(*placement.Layout) error, judge verdict) (err error) {
	if p.store.Credentials, err = auth.Load(p.credentials); err != nil {
		return err
	}
	store, err := control.Dial(p.store)
	if err != nil {
		return err
	}
	defer store.Close()
	p.client = store
	out := cmd.OutOrStdout()
	layout, err := store.Order(cmd.Context(), change)
	if err != nil {
		return err
	}
	if p.detach {
		fmt.Fprintln(out, `The order is stored. "cascade status" shows its progress.`)
		return nil
	}
	router := route.New(layout, route.Options{Credentials: p.store.Credentials, Operator: true})
	defer router.Close()
	shown := ""
	var failure error
	err = survey.Await(cmd.Context(), router, store.Latest, func(progress survey.Progress) bool {
		var text strings.Builder
		if progress.Print(&text); text.String() != shown && progress.Busy() {
			shown = text.String()
			fmt.Fprintln(out, shown)
		}
		var words string
		words, failure = judge(router.Layout(), progress)
		if words != "" {
			fmt.Fprintln(out, words)
		}
		return words != "" || failure != nil
	})
	if err != nil {
		return fmt.Errorf("stopped watching, but the order stands: %w", context.Cause(cmd.Context()))
	}
	return failure
}
