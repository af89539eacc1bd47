package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Assurance is what the operator says of the source.
type Assurance struct {
	Sentinels   []Server // Those that watch it.
	NoSentinels bool
	// IsPrimary says that no other server had taken its place before the import, which can then start with no witness.
	// It is off because a replaced primary looks the same, and its old data would be copied. Turn it on once you have
	// seen that the programs write to this server. See journal/bugs/import-copies-replaced-primary.md.
	IsPrimary bool
}

// witnesses are those who can tell that a primary has not been replaced. It cannot tell that itself once it is cut off.
// See journal/bugs/import-follows-a-replaced-primary.md.
type witnesses struct {
	Assurance
	runID string // The name by which Sentinels know the source.

	mu       sync.Mutex
	replicas map[string]int // The most that the source has had at once, at each address. One that is promoted leaves it.
}

// properties are the named values in a reply to INFO, or in one of its lines.
type properties map[string]string

func parseProperties(text, between, equals string) properties {
	p := properties{}
	for field := range strings.SplitSeq(text, between) {
		name, value, _ := strings.Cut(field, equals)
		p[name] = value
	}
	return p
}

func (p properties) number(name string) int64 {
	n, _ := strconv.ParseInt(p[name], 10, 64) // Zero stands for anything else.
	return n
}

func infoIn(reply value) properties { return parseProperties(string(reply.text), "\r\n", ":") }

// replica returns a line of INFO about one of them.
func (p properties) replica(i int64) properties {
	return parseProperties(p[fmt.Sprint("slave", i)], ",", "=")
}

// listens tells a replica from an import or another tool, which names no port and so cannot be promoted.
func (p properties) listens() bool { return p.number("port") != 0 }

// replicasIn returns those that listen. It leaves out the second connection by which a Valkey replica may take its snapshot.
func replicasIn(info properties) map[string][]properties {
	replicas := map[string][]properties{}
	for i := range info.number("connected_slaves") {
		if r := info.replica(i); r.listens() && r["type"] != "rdb-channel" {
			addr := net.JoinHostPort(r["ip"], r["port"])
			replicas[addr] = append(replicas[addr], r)
		}
	}
	return replicas
}

var errMayHaveSentinels = errors.New("it has had a replica and has run PUBLISH, so Sentinels may watch it, and may have replaced it already; " +
	"name each with --from-sentinel, or say --from-sentinel none")

var errNeedsWord = errors.New("make sure that the programs write to this source, and that no other server has taken its place, and then give --from-is-primary")

// findWitnesses fails if the server is no primary, or if it may have been replaced before the import.
// It cannot tell that itself, and nor can a replica that has stayed with it. It takes Sentinels, a cluster's other primaries, or the operator.
func (p primary) findWitnesses(ctx context.Context, said Assurance, hasPeers bool) (*witnesses, error) {
	source := caller{Server: p.Server}
	defer source.close()
	replies, err := source.pipeline(ctx, [][]string{{"ROLE"}, {"INFO", "all"}})
	if isRefusal(err) {
		return nil, fmt.Errorf("%w; allow its user ROLE and INFO, or import an RDB file", err)
	} else if err != nil {
		return nil, err
	} else if _, err := offsetIn(replies[0]); err != nil {
		return nil, err
	}
	info := infoIn(replies[1])
	// Sentinels greet each other by PUBLISH on the servers that they watch. No other trace of them outlasts their connections.
	if len(said.Sentinels) == 0 && !said.NoSentinels && info["cluster_enabled"] != "1" && info["cmdstat_publish"] != "" && info.number("master_repl_offset") > 0 {
		return nil, errMayHaveSentinels
	}
	attached := replicasIn(info)
	switch {
	case said.IsPrimary:
	case !hasPeers && len(said.Sentinels) == 0:
		return nil, fmt.Errorf("nothing can confirm that it is still the primary; name its Sentinels with --from-sentinel, or %w", errNeedsWord)
	case len(slices.Concat(slices.Collect(maps.Values(attached))...)) < p.replicas: // A takeover needs no vote, and may have replaced every primary.
		return nil, fmt.Errorf("its cluster lists a replica that does not follow it, and so may have taken over; %w", errNeedsWord)
	}
	w := &witnesses{Assurance: said, runID: info["run_id"], replicas: map[string]int{}}
	w.note(info)
	return w, w.askSentinels(ctx, attached)
}

func (w *witnesses) note(info properties) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for addr, replicas := range replicasIn(info) {
		w.replicas[addr] = max(w.replicas[addr], len(replicas))
	}
}

// look notes the replicas that the source has now.
func (w *witnesses) look(ctx context.Context, source *caller) (properties, error) {
	reply, err := source.do(ctx, "INFO", "replication")
	info := infoIn(reply)
	w.note(info)
	return info, err
}

// missing returns the addresses of the replicas that have not acknowledged an offset within a time.
// The offset alone proves nothing, since that of a primary without writers stands still.
func (w *witnesses) missing(info properties, at offset, within time.Duration) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := maps.Clone(w.replicas)
	for addr, replicas := range replicasIn(info) {
		for _, r := range replicas {
			silentAtMost := time.Duration(r.number("lag")+1) * time.Second // The server counts whole seconds.
			if r["state"] == "online" && offset(r.number("offset")) >= at && silentAtMost <= within {
				owed[addr]--
			}
		}
	}
	maps.DeleteFunc(owed, func(_ string, count int) bool { return count <= 0 })
	return slices.Sorted(maps.Keys(owed))
}

// confirm waits for evidence that the source was still the primary when the import began to end.
func (w *witnesses) confirm(ctx context.Context, source *caller, end look) error {
	for until := time.Now().Add(witnessLimit); ; {
		passed := time.Since(end.when)
		info, err := w.look(ctx, source)
		if err != nil {
			return err
		}
		if missing := w.missing(info, end.at, passed); len(missing) > 0 {
			err = fmt.Errorf("it no longer hears its replica at %s, which may have replaced it", strings.Join(missing, " and "))
		} else if err = w.askSentinels(ctx, replicasIn(info)); err == nil {
			return nil
		}
		if time.Now().After(until) || clock.Sleep(ctx, lookEvery) != nil {
			return fmt.Errorf("do not cut over yet: %w. Cascade has all of this server's writes so far, so the copy is whole if its writers have stopped "+
				"and no other has been the primary; if one has, import from that one into an empty cluster", err)
		}
	}
}
