package survey

// Dialled returns how many nodes the scout has asked directly, and heard from, on its present connections.
func (s *Scout) Dialled() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.dialled)
}
