package auth

import "time"

// For credentials.go.
const (
	reloadEvery = time.Second
	// expiryNotice is how long before its certificate expires a server starts to warn.
	expiryNotice = 30 * 24 * time.Hour
	nagEvery     = time.Hour
)

// For issue.go.
const (
	year          = 365 * 24 * time.Hour
	authorityLife = 20 * year
	identityLife  = 2 * year
	// backdate lets a machine whose clock is slow accept a new certificate.
	backdate = 24 * time.Hour
)

// For resume.go.
const (
	// ticketDay is how long one key seals tickets. It opens them for as long again.
	ticketDay = 24 * time.Hour
)
