package layouts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// seedDelay is short, since a caller waits for its first layout.
	seedDelay = 100 * time.Millisecond
	// lineDelay takes its place for a seed whose line moves. More dials would only lengthen the other seeds' lines.
	lineDelay = 1500 * time.Millisecond
)

// ErrAskedToWait is why a dial has ended in a node's line.
var ErrAskedToWait = errors.New("the node is starting or recovering, and asks clients to wait")

// Fetcher gets a layout on a connection of its own.
type Fetcher struct {
	Client  link.ClientOptions                 // Its Silence also bounds the wait for the layout.
	Explain func(addr string, err error) error // Words the failure at one address.
	Thin    bool                               // It takes an outline from a gateway that gives one, unless the caller has a layout.
}

// Description is a layout, and where it came from.
type Description struct {
	Layout *placement.Layout
	Rounds []time.Duration // Not nil if the layout is an Outline's.
	From   link.Welcome
	Took   time.Duration // Without the time in a line.
}

// Longest returns how long a Fetch from so many addresses takes, unless it waits in a line.
func (f Fetcher) Longest(addrs int) time.Duration {
	return time.Duration(addrs)*seedDelay + f.Client.Silence
}

// Fetch asks each address in turn, and gives a silent one the question to itself for seedDelay. have may be nil.
func (f Fetcher) Fetch(ctx context.Context, addrs []string, have *placement.Layout) (*Description, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		found *Description
		err   error
	}
	answers := make(chan answer, len(addrs))
	var failures []error
	for asked := 0; len(failures) < len(addrs); {
		next := time.NewTimer(seedDelay)
		if asked < len(addrs) {
			wait := sync.OnceFunc(func() { next.Reset(lineDelay) })
			inLine := func(notice link.Notice) {
				if have != nil {
					cancel() // The router's own connections will bring any change.
				} else if notice == link.Moving {
					wait()
				}
			}
			go func(addr string) {
				found, err := f.describe(ctx, addr, have, inLine)
				if err != nil {
					err = f.Explain(addr, err)
				}
				answers <- answer{found, err}
			}(addrs[asked])
			asked++
		}
		select {
		case <-next.C:
		case a := <-answers:
			if a.err == nil {
				return a.found, nil
			}
			failures = append(failures, a.err)
		}
	}
	return nil, errors.Join(failures...)
}

// describe fetches only the changes to a layout that the caller has, if it can.
func (f Fetcher) describe(ctx context.Context, addr string, have *placement.Layout, inLine func(link.Notice)) (*Description, error) {
	o, began, told := f.Client, time.Now(), false
	if !o.Operator {
		o.InLine = func(notice link.Notice) {
			began, told = time.Now(), true
			inLine(notice)
		}
	}
	conn, welcome, err := link.DialClient(ctx, addr, o)
	switch late := errors.Is(err, context.DeadlineExceeded); {
	case late && told:
		return nil, fmt.Errorf("%w: %w", ErrAskedToWait, err)
	case late: // A node's other ports, and the control store's, are silent too.
		return nil, fmt.Errorf("no greeting came; check that this is a running node's --listen port: %w", context.DeadlineExceeded)
	case err != nil:
		return nil, cmp.Or(ctx.Err(), err)
	}
	ctx, cancel := context.WithTimeout(ctx, o.Silence)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	if have == nil && f.Thin && welcome.Outlines {
		outline, err := fetchOutline(conn)
		if err != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		return &Description{Layout: outline.Layout(), Rounds: outline.Rounds, From: welcome, Took: time.Since(began)}, nil
	}
	if have != nil && welcome.Cluster == have.Cluster {
		if document, err := fetchDocument(conn, wire.Request{Call: 1, Verb: wire.Revise, Version: have.Version}); err == nil {
			if layout, err := Revised(have, document); err == nil {
				return &Description{Layout: layout, From: welcome, Took: time.Since(began)}, nil
			}
		}
	}
	document, err := fetchDocument(conn, wire.Request{Call: 2, Verb: wire.Describe})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	layout, err := Parse(document)
	if err != nil {
		return nil, fmt.Errorf("its layout is unusable: %w", err)
	}
	return &Description{Layout: layout, From: welcome, Took: time.Since(began)}, nil
}

func fetchOutline(conn *link.Conn) (*Outline, error) {
	document, err := fetchDocument(conn, wire.Request{Call: 1, Verb: wire.Outline})
	if err != nil {
		return nil, err
	}
	outline, err := ParseOutline(document)
	if err != nil {
		return nil, fmt.Errorf("its outline of the layout is unusable: %w", err)
	}
	return outline, nil
}

func fetchDocument(conn *link.Conn, req wire.Request) ([]byte, error) {
	if err := conn.Send(req.Append(nil)); err != nil {
		return nil, err
	}
	frame, err := conn.ReadFrame()
	if err != nil {
		return nil, err
	}
	var response wire.Response
	if _, err := response.Decode(frame); err != nil {
		return nil, err
	}
	if response.Code != wire.OK {
		return nil, &response.Refusal
	}
	return response.Document, nil
}
