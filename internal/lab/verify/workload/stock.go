package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

// These clients give up, reconnect, resend and pool as stock libraries do. Their keys are no part of the history.

const (
	// shortTimeout is a client's own, and also how long a link holds a pipeline.
	shortTimeout = 400 * time.Millisecond
	poolRounds   = 100
)

// expectValue returns an error unless a linearizable read finds a value.
func (r *Recorder) expectValue(ctx context.Context, key, want string) error {
	item, err := r.Client().Get(ctx, key, cascade.MaxAge(0))
	if err == nil && string(item.Value) != want {
		err = fmt.Errorf("%s holds %q, and not %q", key, item.Value, want)
	}
	return err
}

// LoseWatch does as ioredis, which sends its transaction on a new connection once restart has returned.
// The watched key has changed by then, and must keep that value.
func (r *Recorder) LoseWatch(ctx context.Context, g Gateway, shard int, restart func()) error {
	d, key := r.gatewayDriver(g), r.looseKey(shard)
	connectAndSend := func(commands ...[]string) (last reply, err error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		defer d.disconnect()
		err = d.pipeline(ctx, append([][]string{{"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}}, commands...), func(got reply) { last = got })
		return last, err
	}
	if watched, err := connectAndSend([]string{"WATCH", key}); err != nil || watched.err() != nil {
		return errors.Join(err, watched.err())
	}
	restart()
	if _, err := r.Client().Put(ctx, key, []byte("changed")); err != nil {
		return err
	}
	_, err := connectAndSend([]string{"MULTI"}, []string{"SET", key, "unguarded"}, []string{"EXEC"})
	return errors.Join(err, r.expectValue(ctx, key, "changed"))
}

// StraddleStop sends a pipeline whose end the link holds while stop begins. All of
// it must be answered, since redis-py would otherwise send its INCR again.
func (r *Recorder) StraddleStop(ctx context.Context, g Gateway, shard int, stop func()) error {
	d := r.gatewayDriver(g)
	defer d.disconnect()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.connect(ctx); err != nil {
		return err
	}
	_ = d.conn.conn.SetDeadline(time.Now().Add(patience))
	exchange := func(piece []byte) error {
		_, sent := d.conn.conn.Write(piece)
		_, err := d.conn.read(0)
		return errors.Join(sent, err)
	}
	pipeline := respclient.AppendCommand(respclient.AppendCommand(nil, "INCR", r.looseKey(shard)), "PING")
	if err := exchange(pipeline[:len(pipeline)-1]); err != nil {
		return err
	}
	stop()
	Sleep(ctx, shortTimeout)
	return exchange(pipeline[len(pipeline)-1:])
}

// ReadOwnWrites writes through a gateway with a Go client, and reads each write with a Redis client of the same program.
func (r *Recorder) ReadOwnWrites(ctx context.Context, g Gateway, shard int) error {
	writer, err := cascade.Dial(ctx, g.Addr, cascade.Options{Credentials: r.options.Credentials})
	if err != nil {
		return err
	}
	defer writer.Close()
	c := counter{key: r.looseKey(shard), reader: r.gatewayDriver(g)}
	defer c.reader.disconnect()
	for round := range poolRounds {
		want := strconv.Itoa(round)
		if _, err := writer.Put(ctx, c.key, []byte(want)); err != nil {
			return err
		}
		if got, served := c.ask(ctx, c.reader, "GET"); served && string(got.text) != want {
			return fmt.Errorf("%s held %q after %s was confirmed", c.key, got.text, want)
		}
	}
	return c.Broken
}

// PoolOver does as a pool behind a load balancer, which writes through one gateway and reads through another.
func (r *Recorder) PoolOver(ctx context.Context, one, other Gateway, shard int) error {
	c := counter{key: r.looseKey(shard), writer: r.gatewayDriver(one), reader: r.gatewayDriver(other)}
	defer c.writer.disconnect()
	defer c.reader.disconnect()
	for round := 0; round < poolRounds && c.Wrong == nil && c.Broken == nil; round++ {
		c.step(ctx)
		c.writer, c.reader = c.reader, c.writer
	}
	if c.Confirmed == 0 {
		return cmp.Or(c.Broken, c.Refused)
	}
	return cmp.Or(c.Wrong, c.Broken)
}
