package wire

import "fmt"

// Version numbers the encoding of everything in this package.
type Version uint16

// V5 is the version of every release from c8817e44 on. What is new since then waits for a feature level instead:
// the cluster's between nodes, and the one in the other end's greeting on a client's connection.
const V5 Version = 5

// Versions is every Version from Oldest to Newest.
type Versions struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Spoken returns the versions that this program speaks. A release keeps the newest
// version of the release before it, so that nodes can be upgraded one at a time.
func Spoken() Versions { return Versions{Oldest: V5, Newest: V5} }

// Has reports whether v is one of the versions.
func (r Versions) Has(v Version) bool { return r.Oldest <= v && v <= r.Newest }

// Agree returns the highest version that both have, if there is one.
func (r Versions) Agree(other Versions) (v Version, ok bool) {
	v = min(r.Newest, other.Newest)
	return v, r.Has(v) && other.Has(v)
}

func (r Versions) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Newest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}
