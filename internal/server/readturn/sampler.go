package readturn

import "math/rand/v2"

// Sample is how many reads each measured one stands for.
const Sample = 64

// sampler takes one read from each run of Sample, at a random place, so that it does not beat with a periodic load.
type sampler struct{ at, chosen uint32 }

func (s *sampler) takes() bool {
	if s.at == 0 {
		s.chosen = rand.Uint32() % Sample
	}
	taken := s.at == s.chosen
	s.at = (s.at + 1) % Sample
	return taken
}
