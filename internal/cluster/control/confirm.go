package control

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// RestartBeforeSwap returns the Restart that a swap would meet now. It goes as a swap of no shard,
// since a plain read may be served before a member that went back has recorded that.
func (c *Client) RestartBeforeSwap(ctx context.Context) (Restart, error) {
	ctx, err := c.pool.beforeSwap(ctx)
	if err != nil {
		return NoRestart, err
	}
	reply, err := c.guard(ctx, c.pool.await, clientv3.OpGet(restartKey), clientv3.OpPut(swapsKey, ""))
	if err != nil {
		return NoRestart, err
	}
	return Restart(valueOf(reply.Responses[0])), nil
}
