package wire

// Busy follows each Ping and Pong from a member that is short of processor time.
type Busy struct{}

func (*Busy) walk(*codec) {}
