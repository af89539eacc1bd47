package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const checksInFlight = 256

// digest stands for what a key holds. The zero digest is an absent key's.
type digest struct {
	holds   shard.Type
	members int
	sum     uint64 // Of their hashes, so that their order does not matter.

	lastIDOnly bool // As in rdb.Key.
}

func (d *digest) add(name, value []byte, score float64) {
	if score == 0 {
		score = 0 // Redis too drops the sign of a zero in a small set.
	}
	if d.holds == shard.TypeList { // Its places differ from the source's, and its order does not.
		name = strconv.AppendInt(nil, int64(d.members), 10)
	}
	if d.holds == shard.TypeStream {
		var replicated bool
		if value, replicated = (command.Member{Name: name, Value: value}).Replicated(d.lastIDOnly); !replicated {
			return
		}
	}
	d.members++
	d.sum += xxh3.HashSeed(value, xxh3.HashSeed(name, math.Float64bits(score)))
}

// expectation is a key as the source has it.
type expectation struct {
	key      string
	database shard.Database // If it is not zero, key is the stored one. Otherwise it is a name in the client's database.
	digest
	expiresAt shard.WallTime
	after     shard.Position // The least at which to read it.
	timed     timedFields    // They are not in the digest.
}

func expect(key *rdb.Key) expectation {
	e := expectation{key: string(key.Name), digest: digest{holds: key.Type, lastIDOnly: key.LastIDOnly}, expiresAt: key.ExpiresAt}
	if key.Type == shard.TypeString {
		e.add(nil, key.Value, 0)
		return e
	}
	for m := range key.Members {
		e.addMember(m)
	}
	return e
}

func (e *expectation) addMember(m command.Member) {
	if !m.HasLifetime() {
		e.add(m.Name, m.Value, m.Score)
		return
	}
	if e.timed == nil {
		e.timed = timedFields{}
	}
	m.Value = bytes.Clone(m.Value)
	e.timed[string(m.Name)] = m
}

// compare reads back the keys that a source names, and returns those that differ.
func (j *job) compare(ctx context.Context, source func(check func(expectation) error) error) (differing []string, _ error) {
	var client *cascade.Client // A new client's reads show all that was written before (R3).
	err := outlast(ctx, func() (err error) {
		client, err = j.Dial(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if differing, err = j.readBack(ctx, client, source); err != nil {
		return nil, err
	}
	var shards errgroup.Group
	shards.SetLimit(checksInFlight)
	for _, id := range j.generations.written() {
		shards.Go(func() error { return j.checkGeneration(ctx, client, id) })
	}
	return differing, shards.Wait()
}

// readBack is compare through a given client. It does not look for accepted losses.
func (j *job) readBack(ctx context.Context, client *cascade.Client, source func(check func(expectation) error) error) (differing []string, _ error) {
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	expected := make(chan expectation, checksInFlight)
	for range checksInFlight {
		readers.Go(func() error {
			for e := range expected {
				if met, err := e.metBy(ctx, client, j.Now); err != nil {
					return fmt.Errorf("cannot read %q back from Cascade: %w", e.key, err)
				} else if !met {
					mu.Lock()
					differing = append(differing, e.key)
					mu.Unlock()
				}
			}
			return nil
		})
	}
	readers.Go(func() error {
		defer close(expected)
		return source(func(e expectation) error {
			select {
			case expected <- e:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	err := readers.Wait()
	return differing, err
}

func (e expectation) metBy(ctx context.Context, client *cascade.Client, now func() shard.WallTime) (bool, error) {
	got, err := e.readFrom(ctx, client)
	for until := clock.Now().Add(silenceLimit); errors.Is(err, cascade.ErrOverloaded) && clock.Now() < until && clock.Sleep(ctx, redialPause) == nil; {
		got, err = e.readFrom(ctx, client)
	}
	slack := shard.WallTime(expirySlack.Milliseconds())
	due := func(at shard.WallTime) bool { return at != 0 && at <= now()+slack }
	maps.DeleteFunc(got.timed, func(_ string, m command.Member) bool { return due(m.ExpiresAt) })
	switch {
	case errors.Is(err, cascade.ErrWrongType):
		return false, nil
	case len(got.timed) > 0:
		return due(e.expiresAt), err
	case e.holds == shard.TypeHash && e.members == 0 && got.digest == digest{}: // Its last field has expired, here or at the source.
		return true, err
	case got.digest == e.digest && nearly(got.expiresAt, e.expiresAt):
		return true, err
	}
	return due(e.expiresAt) || e.members == 0 && due(got.expiresAt), err
}

// placeIn returns the key's database, and its name there.
func (e expectation) placeIn(client *cascade.Client) (_ *cascade.Session, name string) {
	if e.database != 0 {
		return client.In(e.database), e.key[shard.DatabaseBytes:]
	}
	return client.Session, e.key
}

// readFrom returns what Cascade holds, with the timed fields that it lacks or has otherwise.
func (e expectation) readFrom(ctx context.Context, client *cascade.Client) (got expectation, _ error) {
	got.timed, got.lastIDOnly = maps.Clone(e.timed), e.lastIDOnly
	session, name := e.placeIn(client)
	read := session.Type
	if e.holds == shard.TypeString && e.members > 0 {
		read = session.Get
	}
	item, err := read(ctx, name, cascade.After(e.after))
	if err != nil || !item.Exists() {
		return got, err
	}
	got.holds, got.expiresAt = item.Type, deadlineOf(item)
	if item.Type == shard.TypeString {
		got.add(nil, item.Value, 0)
		return got, nil
	}
	for m, err := range session.Members(ctx, name) {
		if err != nil {
			return got, err
		}
		if !got.timed.meet(m.Name, m.Value) {
			got.add([]byte(m.Name), m.Value, m.Score)
		}
	}
	mistimed, err := e.timed.mistimed(ctx, session, name)
	maps.Copy(got.timed, mistimed)
	return got, err
}

func deadlineOf(item cascade.Item) shard.WallTime {
	if item.ExpiresAt.IsZero() {
		return 0
	}
	return shard.WallTime(item.ExpiresAt.UnixMilli())
}

// nearly reports that two deadlines are the same, as far as two clocks can tell.
func nearly(a, b shard.WallTime) bool {
	return max(a-b, b-a) <= shard.WallTime(expirySlack.Milliseconds())
}

// complain names keys that differ from the source's, and returns an error if there are any.
func (j *job) complain(differing []string) error {
	if len(differing) == 0 {
		return nil
	}
	j.omissions.mu.Lock()
	defer j.omissions.mu.Unlock()
	for _, key := range differing {
		fmt.Fprintf(j.Keys, "differs %q\n", key)
	}
	return fmt.Errorf("%d keys in Cascade differ from the source's, such as %q; does another program write them?", len(differing), differing[0])
}
