package migrate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
)

// vote is one Sentinel's word that a server is a primary.
type vote struct {
	voter  string // Its run ID, so that one with two addresses counts once.
	voters int    // All that it knows of.
	name   string // Its name for the server and its replicas.

	epochs   map[string]int64      // Of the last failover under each name. A Sentinel that disagrees gives these too.
	replicas map[string]properties // Those of the server that it lists, by address. It gives these too, if it knows the server.
}

// askSentinels fails unless most of a server's Sentinels, named or not, hold it for a working primary, and none knows better.
// The server itself lists the attached replicas.
func (w *witnesses) askSentinels(ctx context.Context, attached map[string][]properties) error {
	sentinels := w.Sentinels
	if len(sentinels) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sentinelTimeout)
	defer cancel()
	votes, failures := make([]vote, len(sentinels)), make([]error, len(sentinels))
	var asking sync.WaitGroup
	for i, s := range sentinels {
		asking.Go(func() { votes[i], failures[i] = s.voteOn(ctx, w.runID) })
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
	// A promotion by hand starts no epoch, and the server forgets the replica. A Sentinel's word on a role may be 10 s old.
	for i, v := range votes {
		for addr, replica := range v.replicas {
			switch up := !strings.Contains(replica["flags"], "s_down") && !strings.Contains(replica["flags"], "disconnected"); {
			case up && (replica["role-reported"] != "slave" || attached[addr] == nil):
				return fmt.Errorf("its Sentinel at %s lists a replica at %s that is up and does not follow it, and so may have been promoted; %s", sentinels[i].Addr, addr, strayAdvice)
			case attached[addr] == nil && !w.IsPrimary:
				return fmt.Errorf("its Sentinel at %s cannot reach the replica at %s, which may have been promoted; %w", sentinels[i].Addr, addr, errNeedsWord)
			}
		}
	}
	return nil
}

const strayAdvice = "if it was, import from that one with --from-sentinel none and --from-is-primary; " +
	"if not, let it follow the source again, or run SENTINEL RESET on each Sentinel to forget it"

// propertiesIn reads a Sentinel's description of one server.
func propertiesIn(reply value) properties {
	p := properties{}
	for i := 0; i < len(reply.items); i += 2 {
		p[string(reply.at(i).text)] = string(reply.at(i + 1).text)
	}
	return p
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
	v := vote{epochs: map[string]int64{}, replicas: map[string]properties{}}
	for _, primary := range primaries.items {
		p := propertiesIn(primary)
		if v.epochs[p["name"]] = p.number("config-epoch"); p["runid"] == runID {
			source = p
		}
	}
	if source == nil {
		return v, errors.New("the source is none of its primaries")
	}
	replicas, err := c.do("SENTINEL", "REPLICAS", source["name"])
	if err != nil {
		return v, err
	}
	for _, replica := range replicas.items {
		if p := propertiesIn(replica); p.listens() {
			v.replicas[net.JoinHostPort(p["ip"], p["port"])] = p
		}
	}
	if source["flags"] != "master" {
		return v, fmt.Errorf("it flags the source as %s", source["flags"])
	}
	self, err := c.do("INFO", "server")
	v.voter, v.voters, v.name = infoIn(self)["run_id"], int(source.number("num-other-sentinels"))+1, source["name"]
	return v, err
}
