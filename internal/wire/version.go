package wire

import "fmt"

// Version numbers the encoding of everything in this package.
type Version uint16

// The versions. Each only adds to the one before: an older verb or kind of message
// keeps its encoding, and a newer one is sent only to an end that speaks it.
const (
	V3 Version = iota + 3
	V4
	V5
)

// Versions is every Version from Oldest to Newest.
type Versions struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Spoken returns the versions that this program speaks. A release keeps the newest
// version of the release before it, so that nodes can be upgraded one at a time.
func Spoken() Versions { return Versions{Oldest: V3, Newest: V5} }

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
