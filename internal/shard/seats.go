package shard

import "slices"

// maxSeats bounds Seats.Last. It is about the size of a group.
const maxSeats = 64

// NoBoot stands for a run that never was. A config needs two members (S1), and
// one that lists this has no intact disk, so it need hold nothing. Nothing commits
// until the primary has recruited a node in its place (S5).
const NoBoot BootID = 1

// Seat is a member, and the last epoch that is known to have listed it.
type Seat struct {
	Member
	Epoch Epoch `json:"epoch"`
}

// Seats is what a copy remembers of its shard's configs, in case the control store is
// lost. It is never changed in place.
type Seats struct {
	Last []Seat `json:"last"` // One for each node, the latest first.
	// Proven is an epoch in which the copy was complete. So it holds all that its node
	// acknowledged until then, from whichever folder.
	Proven Epoch `json:"proven"`
	// ProvenBy is the last run in which it was.
	ProvenBy BootID `json:"proven_by,string,omitempty"`
	// Refilled says that the copy may have begun empty after a rebuild of the control store, or half erased,
	// and has had no proof since. Its node may have freed more than other copies have given back.
	Refilled bool `json:"refilled,omitempty"`
	// Begun outlasts the entry in the log, for a control store that hides its config (S20). Only Level5 has such entries.
	Begun Beginning `json:"begun,omitzero"`
}

// Beginning names the last config whose FirstEntry a copy has applied, and so knows to be committed.
type Beginning struct {
	Epoch  Epoch        `json:"epoch"`
	Digest ConfigDigest `json:"digest,string"`
}

// With returns the seats after a config has been seen.
func (s Seats) With(config Config) Seats {
	if len(s.Last) > 0 && s.Last[0].Epoch >= config.Epoch {
		return s
	}
	var last []Seat
	for _, m := range config.Members {
		last = append(last, Seat{m, config.Epoch})
	}
	for _, seat := range s.Last {
		if m, listed := config.Listed(seat.Node); (!listed || m.Boot == NoBoot && seat.Boot != NoBoot) && len(last) < maxSeats {
			last = append(last, seat)
		}
	}
	s.Last = last
	return s
}

// MembersAt returns those of the last config that was seen, in order, if that had this epoch.
func (s Seats) MembersAt(epoch Epoch) (members []Member) {
	if len(s.Last) == 0 || s.Last[0].Epoch != epoch {
		return nil
	}
	for _, seat := range s.Last {
		if seat.Epoch == epoch {
			members = append(members, seat.Member)
		}
	}
	return members
}

// Equal reports whether both say the same.
func (s Seats) Equal(other Seats) bool {
	return s.Proven == other.Proven && s.ProvenBy == other.ProvenBy && s.Refilled == other.Refilled && s.Begun == other.Begun &&
		slices.Equal(s.Last, other.Last)
}
