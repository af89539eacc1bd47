package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// Guard protects a node's HTTP port. Reading takes any token that is not confined. Other methods take an
// admin's. Without a token, /healthz and /readyz give only their status.
//
// With or without credentials, it turns away what another site's page asks of a browser.
func (c *Credentials) Guard(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Frame-Options", "DENY")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		rights := c.RightsOf(tokenOf(r))
		needs, has := accessFor(r), rights.Access
		switch {
		case c == nil && !isLocalHost(r.Host):
			http.Error(w, "a node without credentials answers only to localhost or an IP address", http.StatusMisdirectedRequest)
		case r.Header.Get("Sec-Fetch-Site") == "cross-site" && (r.Header.Get("Sec-Fetch-Dest") != "document" || needs == Admin):
			http.Error(w, "another site's page may only link to this one", http.StatusForbidden)
		case rights.Within != nil && !isProbe(r):
			http.Error(w, "NOPERM this token is confined, and these pages show other keys and tokens", http.StatusForbidden)
		case has >= needs:
			next.ServeHTTP(w, r)
		case has != None:
			http.Error(w, fmt.Sprintf("NOPERM this takes an %s token, and yours is %s", needs, has), http.StatusForbidden)
		case needs == ReadOnly && isProbe(r):
			next.ServeHTTP(statusOnly{w}, r)
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="Cascade: any name, and a token as the password"`)
			http.Error(w, "NOAUTH give a valid token, as a bearer token or as the password", http.StatusUnauthorized)
		}
	}))
}

func isProbe(r *http.Request) bool { return r.URL.Path == "/healthz" || r.URL.Path == "/readyz" }

// Knows reports whether a request has a valid token.
func (c *Credentials) Knows(r *http.Request) bool { return c.Check(tokenOf(r)) != None }

// ProfilesPath begins the paths of Go's profiles, which only an admin may take.
const ProfilesPath = "/debug/pprof/"

func accessFor(r *http.Request) Access {
	changes := r.Method != http.MethodGet && r.Method != http.MethodHead
	if changes || strings.HasPrefix(r.URL.Path, ProfilesPath) {
		return Admin
	}
	return ReadOnly
}

func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// isLocalHost reports whether a Host header is one that no site can point at this
// machine through its own DNS.
func isLocalHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || host == "" || strings.EqualFold(host, "localhost")
}

// statusOnly drops a response's body.
type statusOnly struct{ http.ResponseWriter }

func (statusOnly) Write(p []byte) (int, error) { return len(p), nil }
