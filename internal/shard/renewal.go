package shard

// renewalStride spaces the generations that a renewal starts. Those between are for
// accepted losses, so a config shows which of the two began its generation.
const renewalStride = 8

// Renewed reports that g began with a renewal (S14), which loses nothing.
func (g Generation) Renewed() bool { return g != 0 && g%renewalStride == 0 }

// AfterRenewal returns the generation that a renewal of g starts. It may pass MaxGeneration.
func (g Generation) AfterRenewal() Generation { return g - g%renewalStride + renewalStride }

// AfterLoss returns the generation that follows g when an operator accepts a loss.
func (g Generation) AfterLoss() Generation {
	if g++; g.Renewed() {
		g++
	}
	return g
}

// Continues reports whether a member whose log ends at last may lead in g. After an accepted
// loss it must first have the promoted copy. A renewal starts from any member's log.
func (g Generation) Continues(last Point) bool { return last.Position.Generation() == g || g.Renewed() }

// RenewedAt returns the point just before the first entry of g, if it renews a log that
// ends at last. The hash picks a place in the generation's lower half, so two clusters
// that are restored from one backup do not give out the same positions either.
func (g Generation) RenewedAt(last Point) Point {
	last.Position = g.Origin() + Position(last.Hash)%(1<<(generationShift-1))
	return last
}
