package resp

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Some libraries swallow an error, and go wrong in silence. So a server counts what it refuses and Redis would do.
// It counts only under the names in this file and those of its own commands, so no client's word becomes a label.

// missing names the commands of the parts of Redis that Cascade lacks, by what to say of them.
var missing = map[string]string{
	"functions; use EVAL":       "function fcall_ro",
	"commands across databases": "flushall move swapdb",
	"HyperLogLogs":              "pfadd pfcount pfmerge",
	"geographic commands":       "geoadd geodist geohash geopos georadius georadiusbymember geosearch geosearchstore",
	"such command; COMMAND LIST shows what it has": "acl bgrewriteaof bgsave debug dump lastsave latency lcs migrate module " +
		"monitor object psync randomkey replicaof restore save shutdown slaveof sort sort_ro sync",
}

// missingSubcommands are counted apart from the other refusals of their commands.
var missingSubcommands = strings.Fields("client|reply client|pause client|unblock client|maint_notifications " +
	"pubsub|channels pubsub|shardchannels pubsub|numpat config|resetstat config|rewrite command|docs command|getkeys script|debug")

// refusals counts by name.
type refusals struct {
	mu     sync.Mutex
	counts map[string]uint64
}

func (r *refusals) count(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[name]++
}

// countScript counts as "eval" a script whose reply shows that one of its calls was refused.
func (r *refusals) countScript(reply []byte) {
	if command.EndedByLack(reply) {
		r.count("eval")
	}
}

// Refused returns how often the server has refused each command for what Cascade lacks. Unknown names count as "other".
func (s *Server) Refused() map[string]uint64 {
	s.refused.mu.Lock()
	defer s.refused.mu.Unlock()
	return maps.Clone(s.refused.counts)
}

// refuseUnknown returns the error for a command that the server does not have.
func (c *conn) refuseUnknown(name []byte) *wire.Refusal {
	for part, names := range missing {
		if slices.Contains(strings.Fields(names), keyword(name)) {
			c.server.refused.count(keyword(name))
			return invalid("unknown command '%s'; Cascade has no %s", name, part)
		}
	}
	c.server.refused.count("other")
	return invalid("unknown command '%.*s'; COMMAND LIST shows what Cascade has", maxQuotedBytes, name)
}

func (c *conn) refuseSubcommand(a args) *wire.Refusal {
	name := keyword(a[0])
	if both := name + "|" + string(command.AppendLower(nil, a[1][:min(len(a[1]), maxQuotedBytes)])); slices.Contains(missingSubcommands, both) {
		name = both
	}
	c.server.refused.count(name)
	return invalid("unknown subcommand '%.*s' of '%s', or wrong number of arguments", maxQuotedBytes, a[1], keyword(a[0]))
}

// countUnfit counts a command whose keys are in several shards, or that passes a limit. In a transaction, that counts as "multi".
func (c *conn) countUnfit(bad *wire.Refusal) {
	if bad != errCrossShard && bad.Code != wire.TooLarge {
		return
	}
	name := "other"
	if c.queuing {
		name = "multi"
	} else if a := c.parser.args; len(a) > 0 && lookUp(a[0]) != nil {
		name = keyword(a[0])
	}
	c.server.refused.count(name)
}
