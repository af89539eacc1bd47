package gateway

import (
	"fmt"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// access is the credentials on a gateway's two sides. Both are nil in an open cluster.
type access struct {
	own     *auth.Credentials // For the nodes.
	callers *auth.Credentials // Checks the callers' tokens. If it is nil, they may do all that own may.
}

// loadAccess refuses an address beyond loopback, unless callers will have to show their own tokens.
// The nodes' certificate allows everything, so a gateway never holds it.
func loadAccess(o Options) (a access, err error) {
	listen := []string{o.Listen}
	if o.HTTPListen != "" {
		listen = append(listen, o.HTTPListen)
	}
	if a.own, err = auth.Load(o.Credentials); err != nil {
		return a, err
	}
	if a.own != nil && (a.own.IsGateway() || a.own.IsServer()) {
		a.own, err = auth.LoadServer(o.Credentials, auth.Gateway, o.Advertise, listen...)
		return access{own: a.own, callers: a.own}, err
	}
	if _, err = auth.LoadServer("", auth.Gateway, "", listen...); err != nil && a.own != nil {
		err = fmt.Errorf("a client's token is lent only on loopback, so it does not count here: %w", err)
	}
	return a, err
}
