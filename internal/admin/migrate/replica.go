package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// offset counts the bytes of a server's replication stream.
type offset int64

// offsetIn returns the offset in a reply to ROLE, which must be a primary's.
func offsetIn(role value) (offset, error) {
	if string(role.at(0).text) == "master" {
		return offset(role.at(1).number()), nil
	} else if string(role.at(0).text) == "sentinel" {
		return 0, errors.New("it is a Sentinel; name the primary with --from, and each Sentinel with --from-sentinel")
	}
	return 0, fmt.Errorf("it is a replica, and may lack its primary's writes; import from that primary into an empty cluster, or import an RDB file; "+
		"it replicates from %s, which may have one port for TLS and another without",
		net.JoinHostPort(string(role.at(1).text), string(role.at(2).text)))
}

// reached returns how far a primary's stream has come.
func (c *caller) reached(ctx context.Context) (offset, error) {
	role, err := c.do(ctx, "ROLE")
	if err != nil {
		return 0, err
	}
	return offsetIn(role)
}

// replica takes a server's snapshot and its later commands as fast as they come, since a server drops a slow replica.
type replica struct {
	Server
	conn     *conn
	guard    guard
	history  string // The server's name for its stream.
	commands *spool
	// received is the offset at the spool's end, and applied that up to which Cascade has committed the commands.
	received, applied atomic.Int64
}

// fetchSnapshot writes a new snapshot to a file, and returns its size.
func (r *replica) fetchSnapshot(ctx context.Context, file *os.File) (size int64, err error) {
	answer, err := r.sync(ctx, "?", -1)
	if isRefusal(err) {
		return 0, fmt.Errorf("%w; allow its user PSYNC, REPLCONF and ROLE, or import an RDB file", err)
	} else if err != nil {
		return 0, err
	}
	var at int64
	if _, err := fmt.Sscanf(answer, "FULLRESYNC %s %d", &r.history, &at); err != nil {
		return 0, refusalError(answer)
	}
	r.received.Store(at)
	r.applied.Store(at)
	header, _, err := readLine(r.conn.in)
	if err != nil {
		return 0, fmt.Errorf("it made no snapshot, for which its log may have the reason: %w", err)
	}
	if mark, marked := bytes.CutPrefix(header, []byte("$EOF:")); marked {
		return copyUntil(file, r.conn.in, bytes.Clone(mark))
	}
	if size, err = strconv.ParseInt(string(header[1:]), 10, 64); err != nil {
		return 0, refusalError(header)
	}
	return io.CopyN(file, r.conn.in, size)
}

// sync connects anew, and asks for the stream from an offset on.
func (r *replica) sync(ctx context.Context, history string, from int64) (answer string, _ error) {
	if err := r.guard.check(ctx); err != nil {
		return "", err
	}
	c, err := r.dial(ctx)
	if err != nil {
		return "", err
	}
	// An old server may refuse either. Without a version, Valkey makes no snapshot of a hash whose fields expire.
	_, _ = c.do("REPLCONF", "capa", "eof", "capa", "psync2")
	_, _ = c.do("REPLCONF", "version", "9.1.0")
	reply, err := c.do("PSYNC", history, strconv.FormatInt(from, 10))
	if r.conn = c; err != nil {
		c.close()
	}
	return string(reply.text), err
}

// copyUntil returns how many bytes came before a mark. Nothing follows that until the replica has answered.
func copyUntil(w io.Writer, r io.Reader, mark []byte) (size int64, _ error) {
	var tail []byte
	for chunk := make([]byte, chunkBytes); !bytes.HasSuffix(tail, mark); {
		n, err := r.Read(chunk)
		if err == nil {
			_, err = w.Write(chunk[:n])
		}
		if err != nil {
			return 0, err
		}
		tail, size = append(tail[max(0, len(tail)-len(mark)):], chunk[max(0, n-len(mark)):n]...), size+int64(n)
	}
	return size - int64(len(mark)), nil
}

var errStreamLost = errors.New("the connection broke, and the server no longer has the changes since; import again into an empty cluster, and first raise its repl-backlog-size unless it has restarted")

// receive fills the spool until ctx ends, or the stream cannot go on.
func (r *replica) receive(ctx context.Context) error {
	for {
		if err := r.receiveOnce(ctx); err != nil {
			return err
		}
		var answer string
		if err := outlast(ctx, func() (err error) {
			answer, err = r.sync(ctx, r.history, r.received.Load()+1)
			return err
		}); err != nil {
			return err
		}
		renamed, continued := strings.CutPrefix(answer, "CONTINUE")
		if !continued {
			return errStreamLost
		} else if renamed != "" {
			r.history = strings.TrimSpace(renamed)
		}
	}
}

// acknowledged is all that the import ever claims to have. It keeps the connection alive, and no stream ends there. So the source
// never takes the import for a replica that has its writes, which WAIT would count and FAILOVER would make the primary.
const acknowledged = "1"

// receiveOnce returns nil when the connection breaks.
func (r *replica) receiveOnce(ctx context.Context) error {
	c := r.conn
	var acknowledging sync.WaitGroup
	defer acknowledging.Wait()
	defer c.close()
	acknowledging.Go(func() {
		defer c.close()
		for more := true; more; more = c.flush() == nil && clock.Sleep(ctx, lookEvery) == nil && r.guard.check(ctx) == nil {
			c.queue("REPLCONF", "ACK", acknowledged)
		}
	})
	for chunk := make([]byte, chunkBytes); ; {
		n, _ := c.in.Read(chunk) // The next connection shows whether an error lasts.
		if err := r.commands.add(chunk[:n]); err != nil || n == 0 {
			return err
		}
		r.received.Add(int64(n))
	}
}
