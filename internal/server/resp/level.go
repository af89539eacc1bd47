package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// level returns the cluster's feature level.
func (o *Options) level() shard.Level {
	if o.Level == nil {
		return shard.OldestLevel
	}
	return o.Level()
}

func (s *Server) level() shard.Level { return s.opts.level() }
