package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// These clients keep accounts and sessions in a numbered database, under keys with no tag. Those are no part of the history.
// Each transaction moves one unit between the accounts, and adds a field to the sessions whose name ends with its deadline.

const (
	tenants       = 6
	tenantPause   = 15 * time.Millisecond
	longestLife   = 2 * time.Second
	longLivedOdds = 20 // One session in so many outlives the run.
	// absentKeys make an MGET or a DEL too long for one request.
	absentKeys = 2 * shard.MaxBatchKeys
)

// tenancy is what the clients of one database know together.
type tenancy struct {
	*Recorder
	database       int
	to, from, hash string
	mu             sync.Mutex
	confirmed      []string // Sessions.
	unknown        int
	wrong          error
}

// UseDatabase keeps a numbered database busy until stop is called, which then checks what that holds.
func (r *Recorder) UseDatabase(ctx context.Context, database int, seed uint64) (stop func() error) {
	name := fmt.Sprint(r.Recorder, "-", seed, "-")
	t := &tenancy{Recorder: r, database: database, to: name + "to", from: name + "from", hash: name + "sessions"}
	running, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for i := range uint64(tenants) {
		c := t.newTenant(rand.New(rand.NewPCG(seed, i)))
		clients.Go(func() {
			defer c.disconnect()
			for Sleep(running, time.Duration(c.Int64N(int64(2*tenantPause)))) {
				c.step(ctx)
			}
		})
	}
	return func() error {
		cancel()
		clients.Wait()
		last := t.newTenant(rand.New(rand.NewPCG(seed, tenants)))
		defer last.disconnect()
		return errors.Join(t.wrong, last.conclude(ctx))
	}
}

func (t *tenancy) complain(format string, values ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wrong = cmp.Or(t.wrong, fmt.Errorf(format, values...))
}

// tenant is one client, which moves to another server after each failure.
type tenant struct {
	*tenancy
	*rand.Rand
	driver  *respDriver
	balance int64 // The highest that it has seen on its present connection.
}

func (t *tenancy) newTenant(random *rand.Rand) *tenant {
	pick := func() history.Node { return history.Node(1 + random.IntN(len(t.nodes)+len(t.options.Gateways))) }
	return &tenant{tenancy: t, Rand: random, driver: &respDriver{Recorder: t.Recorder, pick: pick, readOnly: true}}
}

func (c *tenant) disconnect() {
	c.driver.disconnect()
	c.balance = 0
}

// ask sends commands to a database, and returns the last reply.
func (c *tenant) ask(ctx context.Context, database int, commands ...[]string) (last reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err = c.driver.do(ctx, "SELECT", strconv.Itoa(database)); err == nil {
		err = c.driver.pipeline(ctx, commands, func(r reply) { last = r })
	}
	if err = cmp.Or(err, last.err()); err != nil {
		c.disconnect()
	}
	return last, err
}

func (c *tenant) step(ctx context.Context) {
	switch c.IntN(8) {
	case 0, 1, 2:
		c.transfer(ctx)
	case 3:
		if r, err := c.ask(ctx, c.IntN(2)*(c.database+1), []string{"EXISTS", c.to, c.from, c.hash}); err == nil && r.number != 0 {
			c.complain("another database has %d keys of database %d", r.number, c.database)
		}
	default:
		_, _ = c.look(ctx, c.IntN(2) == 0) // A refusal is a fair answer.
	}
}

func (c *tenant) transfer(ctx context.Context) {
	life := time.Duration(c.Int64N(int64(longestLife)))
	if c.IntN(longLivedOdds) == 0 {
		life = time.Hour
	}
	deadline := strconv.FormatInt(time.Now().Add(life).UnixMilli(), 10)
	session := fmt.Sprintf("%x:%s", c.Uint64(), deadline)
	r, err := c.ask(ctx, c.database, []string{"MULTI"}, []string{"INCR", c.to}, []string{"DECR", c.from},
		[]string{"HSETEX", c.hash, "PXAT", deadline, "FIELDS", "1", session, "v"}, []string{"EXEC"})
	if err == nil && (!r.is(":::") || r.list[0].number+r.list[1].number != 0 || r.list[0].number <= c.balance) {
		c.complain("after a balance of %d, a transfer got %v", c.balance, r.list)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.unknown++
		return
	}
	c.confirmed, c.balance = append(c.confirmed, session), r.list[0].number
}

func deadlineOf(session string) time.Time {
	_, text, _ := strings.Cut(session, ":")
	millis, _ := strconv.ParseInt(text, 10, 64)
	return time.UnixMilli(millis)
}

// look reads everything at one position, and returns the balance.
func (c *tenant) look(ctx context.Context, linearizable bool) (balance int64, _ error) {
	c.mu.Lock()
	confirmed := slices.Clip(c.confirmed)
	c.mu.Unlock()
	commands := [][]string{{"READONLY"}, {"MULTI"}, {"MGET", c.to, c.from}, {"HKEYS", c.hash}, {"PTTL", c.hash}, {"EXEC"}}
	if linearizable {
		commands[0][0] = "READWRITE"
	}
	began := time.Now()
	r, err := c.ask(ctx, c.database, commands...)
	ended := time.Now()
	if err != nil {
		return 0, err
	} else if !r.is("**:") || !r.list[0].is("$$") || r.list[2].number >= 0 {
		c.complain("a read got %v", r.list)
		return 0, nil
	}
	balance, _ = strconv.ParseInt(string(r.list[0].list[0].text), 10, 64)
	debt, _ := strconv.ParseInt(string(r.list[0].list[1].text), 10, 64)
	if balance+debt != 0 || balance < c.balance || linearizable && balance < int64(len(confirmed)) {
		c.complain("after %d transfers and a balance of %d, the accounts had %d and %d", len(confirmed), c.balance, balance, debt)
	}
	c.balance = balance
	shown := map[string]bool{}
	for _, field := range r.list[1].list {
		shown[string(field.text)] = true
		if late := began.Sub(deadlineOf(string(field.text))); late > walltime.Tolerance {
			c.complain("a field was shown %v after its deadline", late)
		}
	}
	for _, session := range confirmed {
		if left := deadlineOf(session).Sub(ended); linearizable && !shown[session] && left > walltime.Tolerance {
			c.complain("a field was missing %v before its deadline", left)
		}
	}
	return balance, nil
}

// conclude checks that each confirmed transfer has counted once, and deletes the keys among many that are absent.
func (c *tenant) conclude(ctx context.Context) error {
	balance, err := c.look(ctx, true)
	for until := time.Now().Add(time.Minute); err != nil && time.Now().Before(until) && Sleep(ctx, tenantPause); {
		balance, err = c.look(ctx, true)
	}
	if least := int64(len(c.confirmed)); err == nil && (least == 0 || balance < least || balance > least+int64(c.unknown)) {
		err = fmt.Errorf("%d transfers were confirmed and %d are unknown, and the balance is %d", least, c.unknown, balance)
	}
	if err = cmp.Or(err, c.wrong); err != nil {
		return err
	}
	keys := slices.Concat([]string{c.to}, slices.Repeat([]string{c.to + "-absent"}, absentKeys), []string{c.from})
	values, err := c.ask(ctx, c.database, append([]string{"MGET"}, keys...))
	if err == nil && (len(values.list) != len(keys) || string(values.list[len(keys)-1].text) != fmt.Sprint(-balance)) {
		return fmt.Errorf("an MGET of %d keys got %d values, or a wrong one", len(keys), len(values.list))
	}
	if deleted, err := c.ask(ctx, c.database, append([]string{"DEL"}, keys...)); err == nil && deleted.number != 2 {
		return fmt.Errorf("a DEL of %d keys found %d of 2", len(keys), deleted.number)
	}
	return nil
}
