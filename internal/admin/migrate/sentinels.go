package migrate

import (
	"context"
	"errors"
	"fmt"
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
}

// askSentinels fails unless most of a server's Sentinels, named or not, hold it for a working primary. A failover takes most of them too.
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
	inFavour, voters := map[string]bool{}, len(sentinels)
	var reasons strings.Builder
	for i, v := range votes {
		if failures[i] != nil {
			fmt.Fprintf(&reasons, " (%s: %v)", sentinels[i].Addr, failures[i])
		} else {
			inFavour[v.voter], voters = true, max(voters, v.voters)
		}
	}
	if len(inFavour) > voters/2 {
		return nil
	}
	return fmt.Errorf("most of its Sentinels must confirm that it is the primary, and %d of %d do%s", len(inFavour), voters, &reasons)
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
	for _, primary := range primaries.items {
		p := properties{}
		for i := 0; i < len(primary.items); i += 2 {
			p[string(primary.at(i).text)] = string(primary.at(i + 1).text)
		}
		if p["runid"] != runID {
			continue
		} else if p["flags"] != "master" {
			return vote{}, fmt.Errorf("it flags the source as %s", p["flags"])
		}
		self, err := c.do("INFO", "server")
		return vote{voter: infoIn(self)["run_id"], voters: int(p.number("num-other-sentinels")) + 1}, err
	}
	return vote{}, errors.New("the source is none of its primaries")
}
