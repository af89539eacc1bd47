package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// field is one of a user's keys, apart from the inbox.
type field int

const (
	profile field = iota
	settings
	unread
	fields
)

var fieldNames = [fields]string{"profile", "settings", "unread"}

const (
	writeSkew     = 0.8
	hotSetLife    = time.Minute
	readBackShare = 0.1

	medianProfileBytes = 300
	maxProfileBytes    = 4096
	profileSpread      = 0.8 // Of the logarithm of the size.
	settingsBytes      = 100
	messageBytes       = 120

	pageRows       = 20
	largeInboxRows = 2000
	largeInboxOdds = 1000 // One user in so many.
	rowDigits      = 8
	usersPerBatch  = batchBytes / (4 << 10) // A user's rows have about 4 KiB.

	minMultiGet = 2
	maxMultiGet = 100

	// Of every 100 reads, 90 are requests of their own, and 10 are keys of multi-gets.
	drawsPer100Reads = 90 + 10/((minMultiGet+maxMultiGet)/2.0)
)

// murmur is the traffic of a social site.
type murmur struct {
	checker *checker
	prefix  string
	// inboxName is new for each run, so that rows left by an earlier run need not
	// be deleted first.
	inboxName  string
	residents  []resident // By user.
	hotSeed    uint64
	readRanks  zipf
	writeRanks zipf
	inboxes    []inbox
	increments []atomic.Uint64 // Sent, by user.
}

func newMurmur(o Options, own scope) *murmur {
	return &murmur{
		checker: newChecker(own.layout.Shards(), o.Keys*int(fields)), prefix: o.prefix, residents: own.populate(o),
		inboxName: fmt.Sprintf("inbox:%08x:", rand.Uint32()), hotSeed: o.Seed,
		readRanks: newZipf(o.Keys, readSkew), writeRanks: newZipf(o.Keys, writeSkew),
		inboxes: make([]inbox, o.Keys), increments: make([]atomic.Uint64, o.Keys),
	}
}

func slotOf(user int, f field) slot { return slot(user*int(fields) + int(f)) }
func (s slot) user() int            { return int(s) / int(fields) }
func (s slot) field() field         { return field(s) % fields }

func (m *murmur) slots() int            { return len(m.inboxes) * int(fields) }
func (m *murmur) readsPerDraw() float64 { return 100 / drawsPer100Reads }

func (m *murmur) appendKey(dst []byte, user int, name string) []byte {
	return append(append(m.residents[user].appendTag(append(dst, '{'), m.prefix), "}:"...), name...)
}

func (m *murmur) name(it *item) {
	it.key = m.appendKey(it.key[:0], it.slot.user(), fieldNames[it.slot.field()])
	it.shard = m.residents[it.slot.user()].shard
}

func (m *murmur) rowKey(user, number int) []byte {
	return fmt.Appendf(m.appendKey(nil, user, m.inboxName), "%0*x", rowDigits, number)
}

func (m *murmur) putRow(user, number int) shard.Op {
	key := m.rowKey(user, number)
	value, _ := newValue(key, messageBytes)
	return shard.Op{Kind: shard.OpPut, Key: key, Value: value}
}

func profileBytes(rng *rand.Rand) int {
	return min(max(int(medianProfileBytes*math.Exp(profileSpread*rng.NormFloat64())), minValueBytes), maxProfileBytes)
}

// countDigest keeps a count of zero apart from an absent key.
func countDigest(count uint64) digest { return digest(count + 1) }

// seedOrder returns the users in runs that share a shard, so that the preload's batches are full however many
// shards there are. The runs are shuffled, or all generators would fill the same group at once.
func (m *murmur) seedOrder(rng *rand.Rand) []int {
	byShard := make([][]int, len(m.checker.shards))
	for user, r := range m.residents {
		byShard[r.shard] = append(byShard[r.shard], user)
	}
	var runs [][]int
	for _, users := range byShard {
		runs = slices.AppendSeq(runs, slices.Chunk(users, usersPerBatch))
	}
	rng.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	return slices.Concat(runs...)
}

func (m *murmur) seed(rng *rand.Rand, yield func(seedRow) bool) {
	for _, user := range m.seedOrder(rng) {
		counter := seedRow{item: item{slot: slotOf(user, unread)}, value: []byte("0"), digest: countDigest(0)}
		m.name(&counter.item)
		if !yield(counter) ||
			!yield(seedValue(m, slotOf(user, profile), profileBytes(rng))) ||
			!yield(seedValue(m, slotOf(user, settings), settingsBytes)) {
			return
		}
		rows := pageRows
		if rng.IntN(largeInboxOdds) == 0 {
			rows = largeInboxRows
		}
		for range rows {
			op := m.putRow(user, m.inboxes[user].add(message{seeded: true}))
			if !yield(seedRow{item: item{shard: counter.shard, key: op.Key}, value: op.Value}) {
				return
			}
		}
	}
}

// user draws a user. The hot set moves every hotSetLife.
func (m *murmur) user(s *source, ranks zipf) int {
	hottest := rand.NewPCG(m.hotSeed, uint64(s.due/hotSetLife)).Uint64() % uint64(len(ranks))
	return (ranks.draw(s.rng) + int(hottest)) % len(ranks)
}

func (m *murmur) read(s *source) {
	share, f := s.rng.Float64()*drawsPer100Reads, profile
	switch {
	case share >= 90:
		m.multiGet(s)
		return
	case share < 15:
		f = settings
	case share < 25:
		f = unread
	}
	c := s.newCall(slotOf(m.user(s, m.readRanks), f))
	s.anyReader(c)
	if share >= 70 {
		m.readPage(s, c)
	} else {
		s.get(c)
	}
}

// multiGet reads profiles through one client a group, with a request for each shard.
func (m *murmur) multiGet(s *source) {
	if s.byShard == nil {
		s.byShard, s.byGroup = map[shard.ID]*call{}, map[placement.GroupID]*call{}
	}
	byShard, byGroup := s.byShard, s.byGroup
	defer clear(byShard)
	defer clear(byGroup)
	for range minMultiGet + s.rng.IntN(maxMultiGet-minMultiGet+1) {
		user := m.user(s, m.readRanks)
		it := item{slot: slotOf(user, profile), shard: m.residents[user].shard}
		if c := byShard[it.shard]; c != nil {
			c.add(it.slot)
			continue
		}
		c, group := s.newCall(it.slot), s.load.view(it.shard).group
		first := byGroup[group]
		if first == nil {
			first, byGroup[group] = c, c
			s.anyReader(c)
		}
		c.client, c.session, byShard[it.shard] = first.client, first.session, c
	}
	for _, c := range byShard {
		s.get(c)
	}
}

// readPage turns c's key into the prefix of its user's inbox.
func (m *murmur) readPage(s *source, c *call) {
	it := &c.items[0]
	it.key = m.appendKey(it.key[:0], it.slot.user(), m.inboxName)
	c.paged = m
	s.scan(c, shard.Range{Prefix: it.key, Limit: pageRows, Reverse: true})
}

func (m *murmur) sawPage(it item, answer *wire.Response, bare bool) {
	if err := m.checkPage(it.slot.user(), it.key, answer, bare); err != nil {
		m.checker.fail("page of %s at position %d: %v", it.key, answer.Position, err)
	}
}

func (m *murmur) checkPage(user int, prefix []byte, answer *wire.Response, bare bool) error {
	if len(answer.Rows) > pageRows {
		return fmt.Errorf("it has %d rows, not %d", len(answer.Rows), pageRows)
	}
	page := make([]listed, 0, pageRows)
	for _, row := range answer.Rows {
		var number [rowDigits / 2]byte
		digits, inside := bytes.CutPrefix(row.Key, prefix)
		if _, intact := openValue(row.Key, row.Value); !intact || !inside || len(digits) != rowDigits {
			return fmt.Errorf("the row %q was never written there", row.Key)
		}
		if _, err := hex.Decode(number[:], digits); err != nil {
			return fmt.Errorf("the row %q has no number: %w", row.Key, err)
		}
		page = append(page, listed{number: int(binary.BigEndian.Uint32(number[:])), version: row.Version, bare: bare})
	}
	return m.inboxes[user].check(page, len(page) == pageRows, answer.Position)
}

func (m *murmur) checkRow(it item, row shard.Row, at shard.Position) {
	if it.slot.field() != unread {
		m.checker.sawValue(it, row, at)
		return
	}
	count, err := strconv.ParseUint(string(row.Value), 10, 64)
	if err != nil {
		m.checker.fail("key %s: the counter holds %q at position %d", it.key, row.Value, at)
		return
	}
	m.sawCount(it, count, row.Version, at)
}

func (m *murmur) sawCount(it item, count uint64, version, at shard.Position) {
	if sent := m.increments[it.slot.user()].Load(); count > sent {
		m.checker.fail("key %s: the counter is %d after %d increments", it.key, count, sent)
	}
	m.checker.learn(it, span{version: version, until: at, value: countDigest(count)})
}
