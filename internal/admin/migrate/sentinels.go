package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Sentinels are those that watch a source.
type Sentinels struct {
	Known   bool // The user has named them, or has said that there are none.
	Servers []Server
}

// vote is one Sentinel's word that a server is a primary.
type vote struct {
	voter  string // Its run ID, so that one with two addresses counts once.
	voters int    // All that it knows of.
	name   string // Its name for the server and its replicas.

	epochs map[string]int64 // Of the last failover under each name. A Sentinel that disagrees gives these too.
}

// askSentinels fails unless most of a server's Sentinels, named or not, hold it for a working primary, and none knows better.
func askSentinels(ctx context.Context, sentinels []Server, runID string) error {
	if len(sentinels) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sentinelTimeout)
	defer cancel()
	votes, failures := make([]vote, len(sentinels)), make([]error, len(sentinels))
	var asking sync.WaitGroup
	for i, s := range sentinels {
		asking.Go(func() { votes[i], failures[i] = s.voteOn(ctx, runID) })
	}
	asking.Wait()
	inFavour, confirmed, voters := map[string]bool{}, map[string]int64{}, len(sentinels)
	var reasons strings.Builder
	for i, v := range votes {
		if failures[i] != nil {
			fmt.Fprintf(&reasons, " (%s: %v)", sentinels[i].Addr, failures[i])
		} else {
			inFavour[v.voter], voters = true, max(voters, v.voters)
			confirmed[v.name] = max(confirmed[v.name], v.epochs[v.name])
		}
	}
	if len(inFavour) <= voters/2 {
		return fmt.Errorf("most of its Sentinels must confirm that it is the primary, and %d of %d do%s", len(inFavour), voters, &reasons)
	}
	// SENTINEL FAILOVER needs no majority, and the others adopt the highest epoch once they hear of it.
	for name, epoch := range confirmed {
		if i := slices.IndexFunc(votes, func(v vote) bool { return v.epochs[name] > epoch }); i >= 0 {
			return fmt.Errorf("its Sentinel at %s knows of a later failover than those that hold it for the primary", sentinels[i].Addr)
		}
	}
	return nil
}

func (s Server) voteOn(ctx context.Context, runID string) (vote, error) {
	c, err := s.dial(ctx)
	if err != nil {
		return vote{}, err
	}
	defer c.close()
	primaries, err := c.do("SENTINEL", "MASTERS")
	if err != nil {
		return vote{}, err
	}
	var source properties
	v := vote{epochs: map[string]int64{}}
	for _, primary := range primaries.items {
		p := properties{}
		for i := 0; i < len(primary.items); i += 2 {
			p[string(primary.at(i).text)] = string(primary.at(i + 1).text)
		}
		if v.epochs[p["name"]] = p.number("config-epoch"); p["runid"] == runID {
			source = p
		}
	}
	if source == nil {
		return v, errors.New("the source is none of its primaries")
	} else if source["flags"] != "master" {
		return v, fmt.Errorf("it flags the source as %s", source["flags"])
	}
	self, err := c.do("INFO", "server")
	v.voter, v.voters, v.name = infoIn(self)["run_id"], int(source.number("num-other-sentinels"))+1, source["name"]
	return v, err
}
