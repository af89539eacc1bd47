package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// level returns the cluster's feature level.
func (s *Server) level() shard.Level {
	if s.opts.Level == nil {
		return shard.Level1
	}
	return s.opts.Level()
}

func errLevel(cmd *command) *wire.Refusal {
	return invalid("'%s' needs feature level %d; `cascade status` says what the cluster waits for", cmd.name, cmd.level)
}
