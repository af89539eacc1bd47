package wire

// Padding tests that a path carries full-sized packets. An empty one asks for a full one,
// which holds up all that follows it on its lane if it cannot pass.
type Padding struct{ Bytes []byte }

func (m *Padding) walk(c *codec) { c.bytes(&m.Bytes) }
