package s3store

// SetMaxListingSize replaces defaultMaxListingSize.
func (s *Store) SetMaxListingSize(size int) { s.maxListingSize = size }

// NewWithTransport is New that sends every request to a transport of the test.
var NewWithTransport = newStore
