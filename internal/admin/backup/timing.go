package backup

import "time"

// The times of an archiver. It is behind by at most markAge, pollEvery, segmentEvery and one upload.
const (
	// markAge is that of the read which says how far a shard has come. A smaller one would wake resting copies.
	markAge      = time.Second
	pollEvery    = time.Second
	segmentEvery = 3 * time.Second
	// maxLag is how far behind an archiver that calls itself ready may be.
	maxLag = 10 * time.Second
	// uploadLife ends an attempt to store a segment.
	uploadLife = time.Minute

	// tolerableSkew is how far the machine's clock may be from the cluster's, before that takes its place.
	tolerableSkew = time.Second

	complainEvery = 10 * time.Second

	// defaultRetention is how far back an archive reaches.
	defaultRetention = 7 * 24 * time.Hour
	// MinRetention keeps an archiver from taking bases all the time.
	MinRetention = 5 * time.Second
	// baseEvery is the usual age at which a shard gets a new base, unless the retention is shorter.
	baseEvery = 24 * time.Hour
)
