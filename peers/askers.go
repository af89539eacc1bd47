package main

import (
	"math/rand/v2"
	"strconv"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

// maxAsked is how many requests of one Redis client may be open before it waits.
const maxAsked = 64

// question is one request of the case costs.
type question struct {
	verb verb
	keys []string // Or the prefix of a page.
	done func(error)
}

// draw takes a filter for the keys, or nil.
func (d costData) draw(v verb, rng *rand.Rand, done func(error)) question {
	count := 1
	if v == getMany {
		count = fanKeys
	}
	q := question{v, make([]string, 0, count), done}
	for ranks := d[v].ranks; len(q.keys) < count; {
		q.keys = append(q.keys, v.name(ranks.Draw(rng)))
	}
	return q
}

// saw checks the i-th value of the answer.
func (q question) saw(g *ledger, i int, value []byte) { g.saw(q.keys[min(i, len(q.keys)-1)], value) }

func (q question) end(g *ledger, values int, err error) {
	want := len(q.keys)
	switch q.verb {
	case getPage, getNewest:
		want = fanKeys
	case getHash:
		want = profileFields
	case getOrSet:
		want = 0
	}
	if err == nil && values != want {
		g.fail("%s of %s: %d values, not %d", q.verb, q.keys[0], values, want)
	}
	q.done(err)
}

// goAsker is the Go client, with its defaults.
type goAsker struct {
	*cascade.Client
	data   costData
	ledger *ledger
}

func (goAsker) flush() error { return nil }

func (a goAsker) ask(v verb, rng *rand.Rand, done func(error)) {
	switch q, g := a.data.draw(v, rng, done), a.ledger; v {
	case getMany:
		a.MultiGetAsync(q.keys, func(items []cascade.Item, err error) {
			for i := range items {
				q.saw(g, i, items[i].Value)
			}
			q.end(g, len(items), err)
		})
	case getPage:
		a.ScanAsync(cascade.Range{Prefix: q.keys[0], Limit: fanKeys, Reverse: true}, func(page cascade.Page, err error) {
			for i := range page.Rows {
				q.saw(g, i, page.Rows[i].Value)
			}
			q.end(g, len(page.Rows), err)
		})
	default:
		a.GetAsync(q.keys[0], func(item cascade.Item, err error) {
			if err == nil {
				q.saw(g, 0, item.Value)
			}
			q.end(g, 1, err)
		})
	}
}

// respAsker is a Redis client.
type respAsker struct {
	*respConn
	data   costData
	ledger *ledger
	page   []string // The command, with room for the prefix as its second word.
	asked  chan question
}

func newRESPAsker(conn *respConn, data costData, g *ledger, page []string) *respAsker {
	a := &respAsker{respConn: conn, data: data, ledger: g, page: page, asked: make(chan question, maxAsked)}
	go func() {
		for q := range a.asked {
			values, err := a.receive(q)
			q.end(g, values, err)
		}
	}()
	return a
}

func (a *respAsker) Close() error {
	close(a.asked)
	return a.respConn.Close()
}

func (a *respAsker) ask(v verb, rng *rand.Rand, done func(error)) {
	if v == getOrSet && rng.IntN(readsPerWrite+1) > 0 {
		v = getOne
	}
	q := a.data.draw(v, rng, done)
	switch v {
	case getOrSet:
		a.queue("SET", q.keys[0], newValue(q.keys[0], valueBytes))
	case getHash:
		a.queue("HGETALL", q.keys[0])
	case getNewest:
		a.queue("ZREVRANGE", q.keys[0], "0", strconv.Itoa(fanKeys-1))
	case getMany:
		a.queue(append([]string{"MGET"}, q.keys...)...)
	case getPage:
		a.page[1] = q.keys[0]
		a.queue(a.page...)
	default:
		a.queue("GET", q.keys[0])
	}
	a.asked <- q
}

// receive reads one reply. Its values are its long strings, since a page also has keys and numbers.
func (a *respAsker) receive(q question) (values int, _ error) {
	for left := int64(1); left > 0; left-- {
		switch reply, err := a.replies.Next(); {
		case err != nil:
			return values, err
		case reply.Kind == respclient.Error:
			return values, refusal(reply.Text)
		case reply.Kind == respclient.Array:
			left += reply.Number
		case len(reply.Text) >= fieldBytes:
			q.saw(a.ledger, values, reply.Text)
			values++
		}
	}
	return values, nil
}
