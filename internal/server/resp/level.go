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

// lacksLevel returns a refusal if the cluster is below a level.
func (s *Server) lacksLevel(needed shard.Level) *wire.Refusal {
	if level := s.level(); level < needed {
		return invalid("this command needs feature level %d, and the cluster is at %d", needed, level)
	}
	return nil
}
