package resp

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Homes gives the cluster's homes, as route.Router.Homes does.
type Homes func(ctx context.Context, wanted shard.Region, plan route.Plan) (shard.Homes, *route.Error)

// homes reports false if it has answered the command with an error.
func (c *conn) homes(wanted shard.Region) (shard.Homes, bool) {
	opts := &c.server.opts
	if opts.Homes == nil {
		return nil, true
	}
	var homes shard.Homes
	var err *route.Error
	c.pause()
	c.await(func() { homes, err = opts.Homes(c.server.ctx, wanted, route.Plan{Timeout: opts.Timeout}) })
	if err != nil {
		c.out.refusal(refusalOf(err))
	}
	return homes, err == nil
}

func (c *conn) csTag(a args) {
	region := shard.Region(a[1])
	homes, ok := c.homes(region)
	if !ok {
		return
	}
	if tag, err := homes.Tag(region, string(a[2])); err != nil {
		c.out.refusal(invalid("%v", err))
	} else {
		c.out.Text(tag)
	}
}

func (c *conn) csHomes(args) {
	homes, ok := c.homes("")
	if !ok {
		return
	}
	c.out.Array(len(homes))
	for _, home := range homes {
		c.out.Array(4)
		c.out.Text(string(home.Name))
		c.out.Integer(int64(home.First))
		c.out.Integer(int64(home.Last))
		c.out.Text(string(home.Region))
	}
}
