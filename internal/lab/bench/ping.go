package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	pingRate = 100 // A second, to each address.
	// A ping and its echo start with different words, so two echoes never keep each other busy.
	pingWord, echoWord = "ping", "echo"
	pingBytes          = len(pingWord) + 8 // The time of sending follows the word.
)

// Echo answers the pings of generators until ctx ends.
func Echo(ctx context.Context, conn net.PacketConn) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for packet := make([]byte, pingBytes+1); ; {
		n, from, err := conn.ReadFrom(packet)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if n == pingBytes && bytes.HasPrefix(packet, []byte(pingWord)) {
			copy(packet, echoWord)
			_, _ = conn.WriteTo(packet[:n], from) // A ping may be lost.
		}
	}
}

// dialPings opens a socket for each address that is pinged.
func (l *Load) dialPings() error {
	for _, addr := range l.opts.Ping {
		conn, err := net.Dial("udp", addr)
		if err != nil {
			return fmt.Errorf("pinging %s: %w", addr, err)
		}
		context.AfterFunc(l.open, func() { conn.Close() })
		l.pinged = append(l.pinged, conn)
	}
	return nil
}

// ping times plain UDP round trips, which show what the machines and the network add to
// every request. One that is lost is not counted.
func (l *Load) ping(ctx context.Context, conn net.Conn) {
	go func() {
		for packet := make([]byte, pingBytes); ; {
			n, err := conn.Read(packet)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if n == pingBytes && bytes.HasPrefix(packet, []byte(echoWord)) {
				l.period.Load().recordPing(l.now() - time.Duration(binary.BigEndian.Uint64(packet[len(echoWord):])))
			}
		}
	}()
	l.newSource().stream(ctx, pingRate, func() {
		_, _ = conn.Write(binary.BigEndian.AppendUint64([]byte(pingWord), uint64(l.now())))
	})
}

func (w *Period) recordPing(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rest.Pings.record(d, 1)
}
