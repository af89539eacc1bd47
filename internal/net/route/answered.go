package route

import "sync"

// Answered lists the clients that Receivers have given answers, so that Options.Delivered can send each of them one frame.
type Answered[Client any] struct {
	mu      sync.Mutex
	clients []Client
}

// Add notes a client's first answer since the last Flush.
func (a *Answered[Client]) Add(c Client) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.clients = append(a.clients, c)
}

// Flush empties the list, and calls send for each client.
func (a *Answered[Client]) Flush(send func(Client)) {
	a.mu.Lock()
	clients := a.clients
	a.clients = nil
	a.mu.Unlock()
	for _, c := range clients {
		send(c)
	}
}
