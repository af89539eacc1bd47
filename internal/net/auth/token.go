package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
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

// Check returns what a token allows now.
func (c *Credentials) Check(token string) Access {
	if c == nil {
		return Admin
	}
	return c.current.Load().tokens[hashOf(token)]
}

// Grant is one line of a node's HashesFile.
type Grant struct {
	Name   string
	Access Access
	hash   tokenHash
}

// hashesHeading also keeps a list with no tokens apart from a file in mid-copy.
const hashesHeading = "# name, access, SHA-256 of the token\n"

// lineEnds keeps a list whose lines end in CR from passing for one comment.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// parseTokens never quotes the text, which may hold a token by mistake.
func parseTokens(text string) (grants []Grant, err error) {
	for i, line := range strings.Split(lineEnds.Replace(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		hash, err := hex.DecodeString(fields[len(fields)-1])
		if err != nil || len(hash) != sha256.Size || len(fields) != 3 {
			return nil, fmt.Errorf("line %d of %s is not a name, an access and a SHA-256 hash", i+1, HashesFile)
		}
		access, err := ParseAccess(fields[1])
		if err != nil {
			return nil, fmt.Errorf("line %d of %s: %w", i+1, HashesFile, err)
		}
		grants = append(grants, Grant{Name: fields[0], Access: access, hash: tokenHash(hash)})
	}
	return grants, nil
}

func formatTokens(grants []Grant) []byte {
	text := []byte(hashesHeading)
	for _, g := range grants {
		text = fmt.Appendf(text, "%s %s %x\n", g.Name, g.Access, g.hash)
	}
	return text
}
