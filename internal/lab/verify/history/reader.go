package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"
)

var errBadRecord = errors.New("malformed record")

// maxTime bounds a recording, and with it the timeline that is drawn from it.
const maxTime = 30 * 24 * time.Hour

// Read loads a file. One that a killed recorder left unfinished loads as far as
// it goes, and is marked Torn. The writes that had not ended come last, and are Unknown.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	defer file.Close()
	h, err := decode(bufio.NewReaderSize(file, bufferBytes))
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return h, nil
}

func decode(in *bufio.Reader) (*History, error) {
	if start, _ := in.Peek(len(magic)); string(start) != magic {
		return nil, errors.New("not a file that cascade verify recorded")
	}
	_, _ = in.Discard(len(magic))
	h := &decoder{open: map[writeNumber]Op{}, queues: map[string]Queue{}}
	var body bytes.Buffer
	for n := 0; ; n++ {
		kind, err := in.ReadByte()
		if errors.Is(err, io.EOF) && n > 0 {
			return h.finish(), nil
		}
		if err == nil {
			err = readBody(in, &body)
		}
		if n > 0 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			h.Torn = true
			return h.finish(), nil
		}
		if err == nil && (kind == headerRecord) != (n == 0) {
			err = errBadRecord
		}
		if err == nil {
			err = h.add(kind, body.Bytes())
		}
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", n, err)
		}
	}
}

// decoder is a history that is being read.
type decoder struct {
	History
	open   map[writeNumber]Op
	latest Time
	queues map[string]Queue // Those whose last part is still to come.
}

func (h *decoder) finish() *History {
	for _, number := range slices.Sorted(maps.Keys(h.open)) {
		op := h.open[number]
		if op.End, op.Result, op.Error = h.latest, Unknown, "the recording ended first"; op.Is(Piped) {
			op.Flags |= Unanswered
		}
		h.Ops = append(h.Ops, op)
	}
	return &h.History
}

func readBody(in *bufio.Reader, body *bytes.Buffer) error {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	if size > maxRecordBytes {
		return errBadRecord
	}
	body.Reset()
	_, err = io.CopyN(body, in, int64(size))
	return err
}

func (h *decoder) add(kind byte, body []byte) error {
	switch kind {
	case headerRecord:
		if err := json.Unmarshal(body, &h.Header); err != nil {
			return err
		}
		return h.validate()
	case eventRecord:
		h.Events = append(h.Events, Event{})
		return json.Unmarshal(body, &h.Events[len(h.Events)-1])
	case queueRecord:
		return h.addToQueue(body)
	case opRecord, sentRecord, endedRecord:
		return h.addOp(kind, body)
	}
	return errBadRecord
}

func (h *Header) validate() error {
	// A recorder has a tag in every shard, unless it kept to a sample.
	most := len(h.ShardOf)
	if h.Numbers != nil {
		most = math.MaxUint16
	}
	if h.Shards < 1 || h.Shards > most || h.Numbers != nil && len(h.Numbers) != len(h.ShardOf) {
		return errBadRecord
	}
	for _, shard := range h.ShardOf {
		if shard < 0 || shard >= h.Shards {
			return errBadRecord
		}
	}
	return nil
}

func (h *decoder) addOp(kind byte, body []byte) error {
	bad := false
	below := func(limit uint64) uint64 {
		v, n := binary.Uvarint(body)
		if n <= 0 || v >= limit {
			bad = true
			return 0
		}
		body = body[n:]
		return v
	}
	var number writeNumber
	if kind != opRecord {
		number = writeNumber(below(math.MaxUint64))
	}
	var op Op
	op.Start = Time(below(uint64(maxTime)))
	op.End = op.Start + Time(below(uint64(maxTime)))
	op.MaxAge = time.Duration(below(math.MaxInt32)) * time.Millisecond
	op.Position, op.After = Position(below(math.MaxUint64)), Position(below(math.MaxUint64))
	op.Tag = Tag(below(uint64(len(h.ShardOf))))
	op.Session, op.Node = Session(below(math.MaxUint32)), Node(below(uint64(len(h.Nodes)+1)))
	op.Kind, op.Via = Kind(below(uint64(Kinds))), Via(below(uint64(Vias)))
	op.Result, op.Flags = Result(below(uint64(Results))), Flags(below(math.MaxUint16))
	op.Items = make([]Item, below(uint64(len(body))))
	for i := range op.Items {
		op.Items[i] = Item{
			Slot: Slot(below(math.MaxUint32)), Action: Action(below(uint64(Actions))),
			Value: Value(below(math.MaxUint64)), Version: Position(below(math.MaxUint64)),
		}
	}
	if bad {
		return errBadRecord
	}
	if op.Error, h.latest = string(body), max(h.latest, op.End); kind == sentRecord {
		h.open[number] = op
		return nil
	}
	delete(h.open, number)
	h.Ops = append(h.Ops, op)
	return nil
}
