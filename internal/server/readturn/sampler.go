package readturn

import (
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
)

// sampler takes one read from each run of meter.ReadSample, at a random place, so that it does not beat with a periodic load.
type sampler struct{ at, chosen uint32 }

func (s *sampler) takes() bool {
	if s.at == 0 {
		s.chosen = rand.Uint32() % meter.ReadSample
	}
	taken := s.at == s.chosen
	s.at = (s.at + 1) % meter.ReadSample
	return taken
}
