package device

// Stretch is a part of an open file.
type Stretch struct {
	Fd     uintptr
	Offset int64
	Bytes  int
}
