package node

import (
	"cmp"
	"context"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
)

// loadCredentials refuses an address beyond loopback if there are none, and keeps
// them current while the node runs.
func (n *node) loadCredentials() (err error) {
	n.credentials, err = auth.LoadServer(n.Credentials, auth.Node, n.Advertise, n.Listen, n.RESPListen, n.HTTPListen)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go n.credentials.Watch(ctx, n.Logger)
	return nil
}

func (n *node) maxClients() int {
	return cmp.Or(n.MaxClients, min(link.ClientLimit(0), memoryOf(n.Options).clients()))
}
