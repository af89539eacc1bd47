package migrate

import (
	"context"
	"errors"
)

// guard keeps the import from filling a source's min-replicas-to-write. That setting counts every connection
// which takes the stream, so the import must hang up while the real replicas are too few.
type guard struct {
	source    caller
	forbidden bool  // The user may not read the setting.
	most      int64 // Of the real replicas at once, which then stands in for it.
}

var errTooFewReplicas = errors.New("it has too few replicas for its min-replicas-to-write, and the import would count as one; " +
	"start a replica or lower that setting, or allow its user CONFIG GET if it has enough")

// check returns errTooFewReplicas while the import must not be connected as a replica.
func (g *guard) check(ctx context.Context) error {
	reply, err := g.source.do(ctx, "INFO", "replication")
	info := infoIn(reply)
	if _, guarded := info["min_slaves_good_slaves"]; !guarded || info["role"] != "master" {
		return err
	}
	good := info.number("min_slaves_good_slaves")
	for i := range info.number("connected_slaves") {
		if r := info.replica(i); !r.listens() && r["state"] == "online" {
			good--
		}
	}
	g.most = max(g.most, good, 1)
	needed := g.most
	if !g.forbidden {
		if reply, err = g.source.do(ctx, "CONFIG", "GET", "min-replicas-to-write"); err == nil {
			needed = reply.at(1).number()
		} else if g.forbidden = isRefusal(err); !g.forbidden {
			return err
		}
	}
	if good < needed {
		return errTooFewReplicas
	}
	return nil
}
