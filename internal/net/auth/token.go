package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Access is what a party may do. Each level includes those before it.
type Access uint8

// The levels of Access.
const (
	None Access = iota
	ReadOnly
	ReadWrite
	Admin
)

var accessNames = []string{None: "none", ReadOnly: "read-only", ReadWrite: "read-write", Admin: "admin"}

func (a Access) String() string { return accessNames[a] }

// ParseAccess is the inverse of String, for the levels that a token can have.
func ParseAccess(name string) (Access, error) {
	if i := slices.Index(accessNames, name); i > int(None) {
		return Access(i), nil
	}
	return None, fmt.Errorf("the access must be one of %s", strings.Join(accessNames[ReadOnly:], ", "))
}

// A token is 130 random bits, so a fast hash protects it and a lookup's timing
// gives nothing away. The prefix lets a scanner for leaked secrets find one.
const (
	tokenPrefix = "cascade_token_"
	tokenLength = len(tokenPrefix) + 26
)

type tokenHash = [sha256.Size]byte

func newToken() string { return tokenPrefix + rand.Text() }

func hashOf(token string) tokenHash { return sha256.Sum256([]byte(token)) }

// RightsOf returns what a token allows now.
func (c *Credentials) RightsOf(token string) *Rights {
	if c == nil {
		return Admin.Rights()
	}
	return cmp.Or(c.current.Load().tokens[hashOf(token)], None.Rights())
}

// Check returns only the Access of those rights.
func (c *Credentials) Check(token string) Access { return c.RightsOf(token).Access }

// Grant is one token of a node's HashesFile.
type Grant struct {
	Name   string
	Access Access
	Terms
	hash tokenHash
}

// rightsOf returns those of each token. One that has not changed keeps its earlier rights, with their quota.
func rightsOf(grants []Grant, earlier map[tokenHash]*Rights) map[tokenHash]*Rights {
	sharesDatabaseZero := slices.ContainsFunc(grants, func(g Grant) bool { return g.Within != nil && g.Within.Database == 0 })
	all := make(map[tokenHash]*Rights, len(grants))
	for place, g := range grants {
		r := &Rights{Access: g.Access, Terms: g.Terms, Name: g.Name, lists: sharesDatabaseZero && g.Name == gatewayToken && g.Terms == Terms{}}
		if old := earlier[g.hash]; old != nil && old.Access == r.Access && old.Name == r.Name && old.lists == r.lists && reflect.DeepEqual(old.Terms, r.Terms) {
			r = old
		} else {
			r.quota = newQuota(g.WritesPerSecond)
		}
		r.quota.label.Store(new(labelOf(place, g.Name)))
		all[g.hash] = r
	}
	return all
}

// A token with Terms has the line
//
//	#+ name access hash terms
//
// in which they are JSON. Release 6e8a7280 takes that for a comment, so it does not know the token, and still adopts the
// rest of the list. If the terms only add rights, a plain line comes first, which gives that release the others.
//
// A token with OwnIDs has another mark, which release f1b2a065 takes for a comment in the same way.
const termsMark, ownIDsMark = "#+", "#++"

// hashesHeading also keeps a list with no tokens apart from a file in mid-copy.
const hashesHeading = "# name, access, SHA-256 of the token\n"

// lineEnds keeps a list whose lines end in CR from passing for one comment.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// parseTokens never quotes the text, which may hold a token by mistake.
func parseTokens(text string) (grants []Grant, err error) {
	for i, line := range strings.Split(lineEnds.Replace(text), "\n") {
		line = strings.TrimSpace(line)
		mark, rest, _ := strings.Cut(line, " ")
		hasTerms := rest != "" && (mark == termsMark || mark == ownIDsMark)
		if hasTerms {
			line = rest
		}
		if line == "" || !hasTerms && strings.HasPrefix(line, "#") {
			continue
		}
		g, err := parseGrant(line, hasTerms)
		if err != nil {
			return nil, fmt.Errorf("line %d of %s %w", i+1, HashesFile, err)
		}
		// A plain line never takes the place of one with terms.
		switch at := slices.IndexFunc(grants, func(other Grant) bool { return other.hash == g.hash }); {
		case at < 0:
			grants = append(grants, g)
		case hasTerms || grants[at].Terms == Terms{}:
			grants[at] = g
		}
	}
	return grants, nil
}

func parseGrant(line string, hasTerms bool) (g Grant, _ error) {
	if hasTerms {
		start := strings.IndexByte(line, '{')
		terms := json.NewDecoder(strings.NewReader(line[max(start, 0):]))
		terms.DisallowUnknownFields()
		if start < 0 || terms.Decode(&g.Terms) != nil || terms.More() {
			return g, errors.New("has terms that this release does not know")
		}
		line = line[:start]
	}
	malformed := errors.New("is not a name, an access and a SHA-256 hash")
	fields := strings.Fields(line)
	if len(fields) != 3 {
		return g, malformed
	}
	hash, err := hex.DecodeString(fields[2])
	if err != nil || len(hash) != sha256.Size {
		return g, malformed
	}
	g.Name, g.hash = fields[0], tokenHash(hash)
	if g.Access, err = ParseAccess(fields[1]); err == nil {
		err = g.check(g.Access)
	}
	if err != nil {
		return g, fmt.Errorf("is wrong: %w", err)
	}
	return g, nil
}

func formatTokens(grants []Grant) []byte {
	text := []byte(hashesHeading)
	for _, g := range grants {
		if !g.restrict() {
			text = fmt.Appendf(text, "%s %s %x\n", g.Name, g.Access, g.hash)
		}
		if g.Terms != (Terms{}) {
			terms, _ := json.Marshal(g.Terms) // They have only strings and numbers.
			mark := termsMark
			if g.OwnIDs {
				mark = ownIDsMark
			}
			text = fmt.Appendf(text, "%s %s %s %x %s\n", mark, g.Name, g.Access, g.hash, terms)
		}
	}
	return text
}
