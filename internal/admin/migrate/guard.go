package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	good, tools := countReplicas(info)
	g.most = max(g.most, good, 1)
	needed := g.most
	if !g.forbidden {
		if reply, err = g.source.do(ctx, "CONFIG", "GET", "min-replicas-to-write"); err == nil {
			needed = reply.at(1).number()
		} else if g.forbidden = isRefusal(err); !g.forbidden {
			return err
		}
	}
	if good < needed && needed <= good+tools+1 { // A wider gap is a fence, which the import leaves whole.
		return errTooFewReplicas
	}
	return nil
}

// countReplicas returns how many of those that the source counts are real, and how many of all are not.
// It counts those that it has heard most lately. In a tie, a tool may be among them.
func countReplicas(info properties) (good, tools int64) {
	var online []properties
	for i := range info.number("connected_slaves") {
		if r := info.replica(i); r["state"] == "online" {
			online = append(online, r)
		}
	}
	slices.SortFunc(online, func(a, b properties) int {
		return cmp.Or(cmp.Compare(a.number("lag"), b.number("lag")), cmp.Compare(a.number("port"), b.number("port")))
	})
	for i, r := range online {
		if !r.listens() {
			tools++
		} else if r.number("lag") <= 1 || int64(i) < info.number("min_slaves_good_slaves") { // That count can be a second old.
			good++
		}
	}
	return good, tools
}
