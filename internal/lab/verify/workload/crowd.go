package workload

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
)

const (
	// crowdSlowness lengthens the pauses of a user in the crowd, to about half a second.
	crowdSlowness = 100
	dialsAtOnce   = 32
)

// dialCrowd gives each user of the crowd a Go client, in each region in turn.
func (r *Recorder) dialCrowd(ctx context.Context) error {
	near := r.spread()
	dialling, ctx := errgroup.WithContext(ctx)
	dialling.SetLimit(dialsAtOnce)
	r.crowd = make([]*cascade.Client, r.options.Crowd)
	for i := range r.crowd {
		dialling.Go(func() (err error) {
			options := cascade.Options{Region: near[i%len(near)].Region, Credentials: r.options.Credentials}
			if r.crowd[i], err = cascade.Dial(ctx, r.options.Addr, options); err != nil {
				return fmt.Errorf("client %d of the crowd: %w", i+1, err)
			}
			return nil
		})
	}
	return dialling.Wait()
}

// runInCrowd does what the other Go sessions do, but seldom, and only through own.
func (a actor) runInCrowd(ctx context.Context, own *cascade.Client) {
	c := a.newClient()
	c.keepActing(ctx, c.goMix(func() *cascade.Client { return own }), crowdSlowness)
}
