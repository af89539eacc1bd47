package resp

// freeReplyBytes of replies to one request's writes need no room. A flow bounds how many such requests it has.
const freeReplyBytes = 4 << 10

// keepReplies counts the replies of writes that have run. Unlike a read's answer they cannot be dropped,
// so if they have no room, the lane's further jobs wait until these have been sent.
func (h *holdings) keepReplies(jobs []*job) {
	size := 0
	for _, j := range jobs {
		for _, reply := range j.result.replies {
			size += len(reply)
		}
	}
	if size <= freeReplyBytes {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fits(size)
	h.read += size
}
