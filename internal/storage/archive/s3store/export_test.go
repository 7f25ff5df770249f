package s3store

// SetMaxListingSize replaces defaultMaxListingSize.
func (s *Store) SetMaxListingSize(size int) { s.maxListingSize = size }
