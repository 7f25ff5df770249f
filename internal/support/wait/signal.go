package wait

// IsClosed reports whether channel has been closed. Nothing may be sent on it.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Notify sends on channel unless its buffer is full.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
