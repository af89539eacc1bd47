package link

import (
	"crypto/tls"
	"runtime"
	"testing"
)

func TestAnIdleSessionKeepsOnlyBuffersThatHoldSomething(t *testing.T) {
	for _, field := range []tlsBuffer{recordBuffer, handshakeBuffer} {
		buffers := tlsBuffers{session: tls.Server(nil, nil)}
		idle := func() {
			buffers.setAside()
			runtime.GC()
			buffers.takeBack()
		}
		buffer := field.emptyIn(buffers.session)
		if buffer == nil {
			t.Fatal("this Go's tls.Conn has other fields")
		}
		const part = "half a record"
		buffer.WriteString(part)
		if idle(); string(buffer.Next(len(part))) != part {
			t.Error("unread bytes were lost")
		}
		if idle(); buffer.Cap() > 0 {
			t.Errorf("an empty buffer of %d bytes was kept", buffer.Cap())
		}
	}
}

func BenchmarkSetTLSBuffersAside(b *testing.B) {
	buffers := tlsBuffers{session: tls.Server(nil, nil)}
	recordBuffer.emptyIn(buffers.session).Grow(1)
	b.ReportAllocs()
	for b.Loop() {
		buffers.setAside()
		buffers.takeBack()
	}
}
