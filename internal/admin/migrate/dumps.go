package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
)

// dumpsAtOnce bounds the values that are in memory.
const dumpsAtOnce = 256

// dump is a key as the source had it at an offset.
type dump struct {
	rdb.Key
	at      offset
	skew    skew
	payload []byte // Nil if the key is absent or foreign.
}

// visit does nothing for an absent key.
func (d *dump) visit(visit rdb.Visitor) error {
	switch {
	case d.payload != nil:
		return rdb.ReadDump(&d.Key, d.payload, func(key *rdb.Key) error {
			d.skew.moveFields(key)
			return visit(key)
		})
	case d.Foreign != "":
		return visit(&d.Key)
	}
	return nil
}

func isForeign(kind value) bool {
	return !slices.Contains([]string{"none", "string", "hash", "list", "set", "stream", "zset"}, string(kind.text))
}

// eachDump fetches keys. It asks for their types first, so that a busy key which Cascade cannot hold is not sent again and again.
func (f *follower) eachDump(ctx context.Context, keys []string, take func(*dump) error) error {
	for keys := range slices.Chunk(keys, dumpsAtOnce) {
		dumps, questions := make([]dump, len(keys)), make([][]string, len(keys))
		for i, key := range keys {
			dumps[i].Key, questions[i] = rdb.Key{Database: f.Database, Name: []byte(key)}, []string{"TYPE", key}
		}
		kinds, err := f.askDatabase(ctx, questions)
		if err != nil {
			return err
		}
		var wanted []*dump
		for i, kind := range kinds {
			if isForeign(kind) {
				dumps[i].Foreign = "a " + string(kind.text)
			} else {
				wanted = append(wanted, &dumps[i])
			}
		}
		err = f.fetchInTransactions(ctx, wanted)
		if refusedWith(err, "OOM ") || refusedWith(err, "EXECABORT ") { // Before Redis 8, a full server queues no command at all.
			err = f.fetchBetweenWrites(ctx, wanted)
		}
		if err == nil && slices.ContainsFunc(wanted, func(d *dump) bool { return d.at < f.at }) {
			return errWentBack
		}
		for i := 0; i < len(dumps) && err == nil; i++ {
			err = take(&dumps[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// questions are the commands whose replies fill takes.
func (d *dump) questions() [][]string {
	return [][]string{{"TIME"}, {"PTTL", string(d.Name)}, {"DUMP", string(d.Name)}, {"ROLE"}}
}

func (d *dump) fill(replies value, skew skew) (err error) {
	now, lifetime := replies.at(0), replies.at(1).number()
	if d.payload, d.ExpiresAt = replies.at(2).text, 0; lifetime >= 0 {
		d.ExpiresAt = skew.move(timeIn(now) + shard.WallTime(lifetime))
	}
	d.skew = skew
	d.at, err = offsetIn(replies.at(3))
	return err
}

// askAbout sends each key's questions between other commands, and returns the replies for each key.
func (f *follower) askAbout(ctx context.Context, dumps []*dump, before, after [][]string) ([][]value, error) {
	if len(dumps) == 0 {
		return nil, nil
	}
	var commands [][]string
	for _, d := range dumps {
		commands = append(commands, slices.Concat(before, d.questions(), after)...)
	}
	replies, err := f.askDatabase(ctx, commands)
	return slices.Collect(slices.Chunk(replies, len(replies)/len(dumps))), err
}

// fetchInTransactions makes one for each key, since a cluster allows only one slot in it.
func (f *follower) fetchInTransactions(ctx context.Context, dumps []*dump) error {
	replies, err := f.askAbout(ctx, dumps, [][]string{{"MULTI"}}, [][]string{{"EXEC"}})
	for i := 0; i < len(dumps) && err == nil; i++ {
		err = dumps[i].fill(replies[i][len(replies[i])-1], f.skew)
	}
	return err
}

var errNeverAtRest = errors.New("it is too full for a transaction, and too busy to be read without one; raise its maxmemory")

// fetchBetweenWrites asks for each key until the source's offset has stood still over its replies.
func (f *follower) fetchBetweenWrites(ctx context.Context, dumps []*dump) error {
	return outlast(ctx, func() error {
		replies, err := f.askAbout(ctx, dumps, [][]string{{"ROLE"}}, nil)
		var torn []*dump
		for i := 0; i < len(dumps) && err == nil; i++ {
			before, notPrimary := offsetIn(replies[i][0])
			if err = cmp.Or(notPrimary, dumps[i].fill(value{items: replies[i][1:]}, f.skew)); dumps[i].at != before {
				torn = append(torn, dumps[i])
			}
		}
		if err == nil && len(torn) > 0 {
			dumps, err = torn, errNeverAtRest
		}
		return err
	})
}

// timeIn reads a reply to TIME.
func timeIn(reply value) shard.WallTime {
	return shard.WallTime(reply.at(0).number()*1000 + reply.at(1).number()/1000)
}

func (f *follower) askDatabase(ctx context.Context, commands [][]string) ([]value, error) {
	replies, err := f.source.pipeline(ctx, slices.Insert(commands, 0, []string{"SELECT", fmt.Sprint(f.Database)}))
	return replies[1:], err
}

// copyAgain replaces keys with what the source has now. The stream's commands on them up to that moment are then passed over.
func (f *follower) copyAgain(ctx context.Context, keys map[string]struct{}) error {
	maps.DeleteFunc(f.copiedAt, func(_ string, at offset) bool { return at <= f.at })
	l := loader{round: f.newRound(), stored: f.stored}
	err := f.eachDump(ctx, slices.Collect(maps.Keys(keys)), func(d *dump) error {
		f.copiedAt[string(d.Name)] = d.at
		stored := f.stored.has(d.Name)
		if f.recent.add(d.Name, stored || d.payload != nil); stored {
			f.stored.remove(d.Name)
			l.add(deletion(d.Name))
		}
		return d.visit(func(key *rdb.Key) error { return l.store(ctx, key) })
	})
	return cmp.Or(err, l.finish(ctx))
}
