package devcluster

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

const credentialsDir = "credentials"

// secure makes the cluster's credentials, unless it has them already.
func (c *Cluster) secure(dir string) (err error) {
	c.Master = auth.Master(filepath.Join(dir, credentialsDir))
	if err := c.Master.Init(); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := c.Master.AddGateways(); err != nil {
		return err
	}
	c.Credentials, err = auth.Load(c.serverCredentials(auth.Node))
	return err
}

// serverCredentials returns a role's folder, or "" in an open cluster.
func (c *Cluster) serverCredentials(role auth.Role) string {
	if c.Master == "" {
		return ""
	}
	return c.Master.Server(role)
}

// ClientCredentials returns the folder of the read-write token, or "" in an open cluster.
func (c *Cluster) ClientCredentials() string { return c.tokenFolder(auth.ReadWrite) }

// AdminCredentials is ClientCredentials for the admin token.
func (c *Cluster) AdminCredentials() string { return c.tokenFolder(auth.Admin) }

func (c *Cluster) tokenFolder(access auth.Access) string {
	if c.Master == "" {
		return ""
	}
	return c.Master.Client(access.String())
}
