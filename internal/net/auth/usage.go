package auth

import (
	"cmp"
	"slices"
)

// maxNamedTokens bounds the labels of the metrics. The further tokens of a list are added up as otherTokens, which no token's name can be.
const maxNamedTokens, otherTokens = 100, "(others)"

// Usage is what a token has done at one server, since that took it up.
type Usage struct {
	Token    string
	Requests uint64 // Redis commands, and requests of Go clients.
	Writes   uint64 // Keys that it has asked to write, within its quota.
	Limited  uint64 // Those beyond that, which were refused.
	Denied   uint64 // Requests that passed its rights.
}

// CountRequests adds to a token's Usage. It may be called on nil.
func (r *Rights) CountRequests(n uint64) {
	if r != nil && r.quota != nil {
		r.quota.requests.Add(n)
	}
}

// CountDenial adds to a token's Usage.
func (r *Rights) CountDenial() {
	if r.quota != nil {
		r.quota.denied.Add(1)
	}
}

// Usage returns that of each token which has been used.
func (c *Credentials) Usage() (all []Usage) {
	if c == nil {
		return nil
	}
	byLabel := map[string]Usage{}
	for _, r := range c.current.Load().tokens {
		q := r.quota
		label := *q.label.Load()
		u := byLabel[label]
		byLabel[label] = Usage{label, u.Requests + q.requests.Load(), u.Writes + q.writes.Load(), u.Limited + q.shed.Load(), u.Denied + q.denied.Load()}
	}
	for _, u := range byLabel {
		if u != (Usage{Token: u.Token}) {
			all = append(all, u)
		}
	}
	slices.SortFunc(all, func(a, b Usage) int { return cmp.Compare(a.Token, b.Token) })
	return all
}

// labelOf returns the name in the metrics of the token at some place in a list.
func labelOf(place int, name string) string {
	if place >= maxNamedTokens || !namePattern.MatchString(name) {
		return otherTokens
	}
	return name
}
