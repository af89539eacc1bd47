package auth

import (
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// generation counts the renewals before a server's key was made. The authority signs it into the key's
// certificate, and a TrustFile can withdraw every key before some generation.
type generation uint32

// withdrawalMark starts the line of a TrustFile that gives the oldest good generation. That line
// comes first, so no partial copy lacks it. Other readers of PEM skip it.
const withdrawalMark = "# Cascade refuses keys before generation"

var errWithdrawn = errors.New("the key has been withdrawn")

func (g generation) String() string { return strconv.FormatUint(uint64(g), 10) }

func parseGeneration(text string) (generation, error) {
	g, err := strconv.ParseUint(text, 10, 32)
	return generation(g), err
}

// generationOf gives 0 for a certificate that names none.
func generationOf(c *x509.Certificate) generation {
	g, _ := parseGeneration(c.Subject.SerialNumber)
	return g
}

// withdrawal returns the line that makes g the oldest good generation.
func (g generation) withdrawal() []byte {
	if g == 0 {
		return nil
	}
	return fmt.Appendln(nil, withdrawalMark, g)
}

// oldestIn returns the oldest generation that the content of a TrustFile allows.
func oldestIn(trust string) (oldest generation, _ error) {
	for _, rest := range strings.Split(trust, withdrawalMark)[1:] {
		line, _, _ := strings.Cut(rest, "\n")
		g, err := parseGeneration(strings.TrimSpace(line))
		if err != nil {
			return 0, fmt.Errorf("%s: no number follows %q", TrustFile, withdrawalMark)
		}
		oldest = max(oldest, g)
	}
	return oldest, nil
}

// admits checks a verified path against the oldest good generation. Only the certificate that the
// authority signed counts, since the holder of a withdrawn key chooses what is below it.
func (g generation) admits(path []*x509.Certificate) error {
	if generationOf(path[max(len(path)-2, 0)]) < g {
		return errWithdrawn
	}
	return nil
}

// memberName is a name that only control members' certificates of generation g or later bear.
func (g generation) memberName() string {
	if g == 0 {
		return Control.ServerName()
	}
	return "since-" + g.String() + "." + Control.ServerName()
}

// MemberName returns a name that every good certificate of a control member bears, and no withdrawn
// one. etcd can check nothing else about a member that it dials.
func (c *Credentials) MemberName() string { return c.current.Load().oldest.memberName() }
