package resp

import "sync/atomic"

// kernelLook is a question to the kernel that each write asks under the lock of the leavers. The answer to one that was put
// after a write began to wait for the lock is as good as its own. So a crowd at the lock makes one system call, and not one each.
type kernelLook struct {
	callers  atomic.Uint64
	answered asker // Under the lock. This one and all before it have had their answer.
}

// asker numbers those who have come for a kernelLook, from 1.
type asker uint64

// join comes before the lock is taken.
func (l *kernelLook) join() asker { return asker(l.callers.Add(1)) }

// ask needs the lock, which look may release for a while.
func (l *kernelLook) ask(by asker, look func()) {
	if by > l.answered {
		waiting := asker(l.callers.Load())
		look()
		l.answered = max(l.answered, waiting)
	}
}
