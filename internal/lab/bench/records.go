package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const recordFormat = 1

// record is one line of a generator's file: a head, then intervals, then an ending.
type record struct {
	Head     *head     `json:"head,omitempty"`
	Interval *interval `json:"interval,omitempty"`
	End      *ending   `json:"end,omitempty"`
}

type head struct {
	Format  int             `json:"format"`
	Cluster shard.ClusterID `json:"cluster"`
	Setup   Setup           `json:"setup"` // Of the whole load.
	Share   Share           `json:"share"`
	Portion float64         `json:"portion"`
}

func (h *head) name() string {
	return fmt.Sprintf("%s %d/%d", h.Share.Region, h.Share.Part, h.Share.Parts)
}

// run describes what all parts of one load must agree on.
func (h *head) run() string {
	o, s := h.Setup.Options, h.Share
	return fmt.Sprintf("cluster %s from %s, %s with %d keys, %.0f writes/s and %.0f reads/s times %v for %v each, by %v, hot shard %v, "+
		"%d clients, %v pooled, that reconnect at %v, from home %v with %v away",
		h.Cluster, s.Start.UTC().Format(time.RFC3339Nano), o.Workload, o.Keys, o.WriteRate, o.ReadRate, s.Stages, o.Duration, s.Interval, s.HotShard,
		o.Clients, o.Pooled, o.ReconnectAt, o.FromHome, o.AwayShare)
}

// interval is what one generator saw of the requests that started in one stretch of time.
type interval struct {
	Stage int           `json:"stage"`
	From  time.Duration `json:"from_ns"` // After the start.
	To    time.Duration `json:"to_ns"`
	Sums
	followersReads
	Nodes          int     `json:"nodes"` // Those that Servers is about.
	Servers        Servers `json:"servers"`
	GeneratorCores float64 `json:"generator_cores"`
	Wrong          Wrong   `json:"wrong"` // Since the generator started.
}

type ending struct {
	Wrong      Wrong  `json:"wrong"`
	Unfinished string `json:"unfinished,omitempty"`
}

func (e *ending) problems() []string {
	if e.Unfinished != "" {
		return Problems(e.Wrong, 0, errors.New(e.Unfinished))
	}
	return Problems(e.Wrong, 0, nil)
}

// readRecords passes on a file's records. The file of a generator that still runs,
// or was killed, may end in the middle of one.
func readRecords(path string, f io.Reader, onHead func(*head) error, onInterval func(*interval)) (*ending, error) {
	in := json.NewDecoder(f)
	var first record
	if in.Decode(&first) != nil || first.Head == nil {
		return nil, fmt.Errorf("%s is not a file of \"cascade bench --part\"", path)
	}
	if first.Head.Format != recordFormat {
		return nil, fmt.Errorf("%s has format %d, and this version of cascade reads %d", path, first.Head.Format, recordFormat)
	}
	if err := onHead(first.Head); err != nil {
		return nil, fmt.Errorf("%s %w", path, err)
	}
	for {
		var r record
		switch err := in.Decode(&r); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		case r.End != nil:
			return r.End, nil
		case r.Interval == nil || r.Interval.To <= r.Interval.From || r.Interval.Stage < 0 || r.Interval.Stage >= len(first.Head.Share.Stages):
			return nil, fmt.Errorf("%s is damaged: a record is no interval of this run", path)
		}
		onInterval(r.Interval)
	}
}
