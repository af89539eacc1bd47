package shard

// Level is a cluster's feature level. What an older release would misread waits for a level
// that excludes it: a kind of message, entry or token, a stored field, a rule of the protocol.
type Level uint16

// The levels. A release that adds any such thing adds one level.
const (
	Level1 Level = iota + 1 // Release 3b92399 and those before it. It is stored as zero.
	Level2                  // Builds between that release and the next.
	Level3                  // Release c8817e44.
	Level4                  // Release 6e8a7280. Stricter rules for hosts, proofs and gateways.
	Level5                  // Release f1b2a065. Lists, streams, numbered databases and fields' lifetimes.
	Level6                  // This release. Late followers, a rate among the credits, reads of MaxDatabaseKeys, and members of MaxMemberBytes.

	// NewestLevel is the highest that this program supports.
	NewestLevel Level = iota
	// OldestLevel is the lowest at which this program serves, and the least that a caller must support.
	// No rule has a form for those before it.
	OldestLevel = Level5
)

// Levels is how far a cluster has come, as far as someone knows. Neither number ever falls.
type Levels struct {
	// Level is the one in use. It rises once every node and control member has saved it as Needs.
	Level Level `json:"level,omitempty"`
	// Needs is what a program must support to take part. It rises once all of them do.
	Needs Level `json:"needs_level,omitempty"`
}

// OldestLevels is what a new cluster has at least, and what an older one is raised to before it serves.
var OldestLevels = Levels{Level: OldestLevel, Needs: OldestLevel}

// Max returns the higher of each number.
func (l Levels) Max(other Levels) Levels {
	return Levels{Level: max(l.Level, other.Level), Needs: max(l.Needs, other.Needs)}
}

// Number returns the level as people see it.
func (l Level) Number() Level { return max(l, Level1) }
