package resp

import "github.com/cascade-kv/cascade/internal/shard"

// level returns the cluster's feature level.
func (s *Server) level() shard.Level {
	if s.opts.Level == nil {
		return shard.Level1
	}
	return s.opts.Level()
}
