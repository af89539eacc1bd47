package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// level returns the cluster's feature level.
func (o *Options) level() shard.Level {
	if o.Level == nil {
		return shard.Level1
	}
	return o.Level()
}

func (s *Server) level() shard.Level { return s.opts.level() }

func errLevel(cmd *handler) *wire.Refusal {
	return invalid("'%s' needs feature level %d; `cascade status` says what the cluster waits for", cmd.name, cmd.level)
}
